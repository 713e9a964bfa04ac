/** Files in an object store. {@link dev.furrow.archive.Archive} has the protocol. */
package dev.furrow.archive;
