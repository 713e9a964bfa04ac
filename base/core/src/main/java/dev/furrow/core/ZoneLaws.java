package dev.furrow.core;

import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import java.util.HexFormat;
import java.util.stream.Collectors;

/**
 * Enough of one Java's rules for all zones, that an older Java can tell for which its own are out
 * of date. The rules themselves would take a hundred times the room.
 *
 * @param release of the time zone database, such as 2026b
 * @param digests of each zone's name and rules, with spaces between them
 */
public record ZoneLaws(String release, String digests) {
  public static String releaseOfThisJava() {
    return ZoneRulesProvider.getVersions("Europe/London").lastKey();
  }

  public static ZoneLaws ofThisJava() {
    return new ZoneLaws(
        releaseOfThisJava(),
        ZoneId.getAvailableZoneIds().stream()
            .sorted()
            .map(zone -> digestOf(ZoneId.of(zone)))
            .collect(Collectors.joining(" ")));
  }

  /** Whether this process's Java lacks a law that these have. */
  public boolean amends(ZoneId zone) {
    return release.compareTo(releaseOfThisJava()) > 0
        && ZoneId.getAvailableZoneIds().contains(zone.getId())
        && !digests.contains(digestOf(zone));
  }

  private static String digestOf(ZoneId zone) {
    String text = zone.getId() + " " + ZoneRulesText.format(zone.getRules());
    return HexFormat.of().toHexDigits(text.hashCode());
  }
}
