/** Gives a table's rows back, page by page from every shard. */
package dev.furrow.server.exports;
