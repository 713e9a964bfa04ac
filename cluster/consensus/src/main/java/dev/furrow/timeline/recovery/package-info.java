/** Pure rules for when a registry member may trust its disk. */
@NullMarked
package dev.furrow.timeline.recovery;

import org.jspecify.annotations.NullMarked;
