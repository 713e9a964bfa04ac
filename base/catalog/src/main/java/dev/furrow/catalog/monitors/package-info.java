/** What is checked on live traffic after a promotion, and what was found. */
@NullMarked
package dev.furrow.catalog.monitors;

import org.jspecify.annotations.NullMarked;
