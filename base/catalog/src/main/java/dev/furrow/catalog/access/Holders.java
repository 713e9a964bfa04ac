package dev.furrow.catalog.access;

import dev.furrow.catalog.Catalog;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Who is behind actors' names, for rules that want two different people. */
public final class Holders {
  private static final Pattern ISSUER = Pattern.compile("(?<=^oidc:)https?://[^#]*#");

  private Holders() {}

  /** In doubt, they are: someone else can then be asked. */
  public static boolean mayBeSame(Catalog catalog, String name, String other) {
    String first = holderOf(catalog, name);
    String second = holderOf(catalog, other);
    return withoutIssuer(first).equals(withoutIssuer(second))
        || isUsernameOf(first, second)
        || isUsernameOf(second, first);
  }

  /** Of two names, a token that has no holder, if the other is a person who may well have it. */
  public static @Nullable String findUntied(Catalog catalog, String name, String other) {
    return isUntied(catalog, name, other) ? name : isUntied(catalog, other, name) ? other : null;
  }

  private static boolean isUntied(Catalog catalog, String name, String other) {
    return catalog.findToken(name) instanceof Token token
        && token.holder() == null
        && holderOf(catalog, other).contains(Identity.PREFIX);
  }

  private static String holderOf(Catalog catalog, String name) {
    return catalog.findToken(name) instanceof Token token && token.holder() instanceof String holder
        ? holder
        : name;
  }

  /** An issuer may only have moved to another URL. */
  private static String withoutIssuer(String name) {
    return ISSUER.matcher(Identity.lastingPart(name)).replaceFirst("");
  }

  /** As the token {@code ann_lee} is of {@code Ann.Lee@example.com oidc:4711}. */
  private static boolean isUsernameOf(String plain, String person) {
    int end = person.indexOf(" " + Identity.PREFIX);
    return end > 0
        && !plain.contains(Identity.PREFIX)
        && letters(plain).equalsIgnoreCase(letters(person.substring(0, end)));
  }

  private static String letters(String name) {
    return name.replaceAll("@.*|[-_.]", "");
  }
}
