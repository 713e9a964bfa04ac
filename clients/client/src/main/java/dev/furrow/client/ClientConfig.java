package dev.furrow.client;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Patience;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param urls any of its nodes; the others are discovered
 * @param caFile the PEM certificate that signed the nodes' own; the JVM's trust store if null
 * @param lookupTimeout the limit of a read or a score, with all its attempts
 * @param timeout the limit of any other call
 * @param hedgeAfter the least that a read or a score waits for one copy before it also asks
 *     another. It waits longer where answers usually take longer.
 * @param linger how long a score may wait to share a write with others, when many are under way
 * @param threads how many event loops do the client's work
 */
public record ClientConfig(
    List<URI> urls,
    String token,
    @Nullable Path caFile,
    Duration lookupTimeout,
    Duration timeout,
    Duration hedgeAfter,
    Duration linger,
    int threads) {

  public ClientConfig {
    if (urls.isEmpty()) {
      throw FurrowException.badInput("name at least one node, such as http://localhost:7400");
    }
    if (!token.chars().allMatch(c -> c > ' ' && c < 127)) {
      throw FurrowException.badInput("the token has a space or a character that no token has");
    }
    if (threads < 1 || hedgeAfter.isNegative() || hedgeAfter.isZero()) {
      throw FurrowException.badInput("threads and hedgeAfter must be above zero");
    }
    if (linger.isNegative()) {
      throw FurrowException.badInput("linger may not be negative");
    }
    urls = urls.stream().map(url -> parseUrl(url.toString())).distinct().toList();
  }

  /** Takes one URL, or several with commas between them. */
  public static ClientConfig of(String urls, String token) {
    return new ClientConfig(
        Arrays.stream(urls.split(","))
            .filter(url -> !url.isBlank())
            .map(ClientConfig::parseUrl)
            .toList(),
        token.strip(),
        null,
        Duration.ofSeconds(5),
        Duration.ofSeconds(60),
        Patience.LEAST,
        Duration.ofMillis(1),
        Math.min(2, Runtime.getRuntime().availableProcessors()));
  }

  /** Reads {@code FURROW_URL}, {@code FURROW_TOKEN} and, if it is set, {@code FURROW_CA}. */
  public static ClientConfig fromEnvironment(Map<String, String> environment) {
    ClientConfig config =
        of(required(environment, "FURROW_URL"), required(environment, "FURROW_TOKEN"));
    String caFile = environment.getOrDefault("FURROW_CA", "");
    return caFile.isBlank() ? config : config.withCaFile(Path.of(caFile));
  }

  public ClientConfig withCaFile(@Nullable Path file) {
    return new ClientConfig(urls, token, file, lookupTimeout, timeout, hedgeAfter, linger, threads);
  }

  public ClientConfig withLookupTimeout(Duration limit) {
    return new ClientConfig(urls, token, caFile, limit, timeout, hedgeAfter, linger, threads);
  }

  public ClientConfig withTimeout(Duration limit) {
    return new ClientConfig(urls, token, caFile, lookupTimeout, limit, hedgeAfter, linger, threads);
  }

  public ClientConfig withHedgeAfter(Duration delay) {
    return new ClientConfig(urls, token, caFile, lookupTimeout, timeout, delay, linger, threads);
  }

  /** With zero, every score is sent at once and alone. */
  public ClientConfig withLinger(Duration limit) {
    return new ClientConfig(
        urls, token, caFile, lookupTimeout, timeout, hedgeAfter, limit, threads);
  }

  public ClientConfig withThreads(int count) {
    return new ClientConfig(urls, token, caFile, lookupTimeout, timeout, hedgeAfter, linger, count);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "ClientConfig" + urls;
  }

  /** Gives each node one spelling: scheme, host and port. */
  static URI parseUrl(String text) {
    try {
      URI url = new URI(text.strip());
      String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
      boolean secure = scheme.equals("https");
      if (url.getHost() != null && (secure || scheme.equals("http"))) {
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        if (port <= 0xffff && url.getPath().length() <= 1) {
          return new URI(scheme, null, url.getHost(), port, null, null, null);
        }
      }
    } catch (URISyntaxException e) {
      throw notAUrl(text);
    }
    throw notAUrl(text);
  }

  private static FurrowException notAUrl(String text) {
    return FurrowException.badInput(
        "'" + text + "' is not a node's URL, such as http://localhost:7400");
  }

  private static String required(Map<String, String> environment, String name) {
    String value = environment.getOrDefault(name, "");
    if (value.isBlank()) {
      throw FurrowException.badInput("set " + name + " to reach a cluster");
    }
    return value;
  }
}
