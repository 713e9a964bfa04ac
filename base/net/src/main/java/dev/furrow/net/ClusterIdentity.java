package dev.furrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What every node of a cluster starts from. Whoever holds it can act as a node.
 *
 * @param authority signs the nodes' certificates; null if the cluster lives on loopback without TLS
 * @param trusted the authorities that nodes trust, as PEM; null means {@code authority}
 * @param incoming trusted too, during a move; see {@link Certificates}
 */
public record ClusterIdentity(
    int format,
    UUID id,
    String secret,
    List<Founder> founders,
    int shards,
    int copies,
    String adminTokenHash,
    @Nullable Authority authority,
    @Nullable String trusted,
    @Nullable Incoming incoming) {

  /** The authorities that a cluster is moving to, with the key unless they are from outside. */
  public record Incoming(String pem, @Nullable Authority own) {}

  /** A node named when the cluster was created. */
  public record Founder(String name, NodeAddress address, String zone) {}

  private static final int FORMAT = 1;
  private static final String FILE = "identity.json";
  private static final String CERTIFICATE_FILE = "ca.pem";

  /** Uses TLS if asked to, and always when a founder is away from loopback. */
  public static ClusterIdentity generate(
      List<Founder> founders, int shards, int copies, String adminTokenHash, boolean tls) {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    UUID id = UUID.randomUUID();
    boolean local = founders.stream().allMatch(f -> NodeAddress.isLoopback(f.address().host()));
    return new ClusterIdentity(
        FORMAT,
        id,
        HexFormat.of().formatHex(secret),
        List.copyOf(founders),
        shards,
        copies,
        adminTokenHash,
        local && !tls ? null : Authority.generate(id),
        null,
        null);
  }

  public static ClusterIdentity read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      throw FurrowException.badInput(
          folder + " holds no cluster identity; copy the folder that `furrow init` made");
    }
    ClusterIdentity identity = Json.read(Files.readAllBytes(file), ClusterIdentity.class);
    if (identity.format != FORMAT) {
      throw FurrowException.badInput(file + " has the unknown format " + identity.format);
    }
    return identity;
  }

  /** Writes the identity for its owner's eyes only, and beside it the certificate for clients. */
  public void write(Path folder) throws IOException {
    Path file = Files.createDirectories(folder).resolve(FILE);
    if (Files.exists(file)) {
      throw FurrowException.refused(folder + " already holds a cluster's identity");
    }
    replace(folder);
  }

  void replace(Path folder) throws IOException {
    replacePrivately(folder.resolve(FILE), Json.bytes(this));
    if (authority != null) {
      Files.writeString(folder.resolve(CERTIFICATE_FILE), trustedPem());
    }
  }

  static void replacePrivately(Path file, byte[] content) throws IOException {
    Path draft =
        Files.createTempFile(
            requireNonNull(file.toAbsolutePath().getParent()),
            ".draft",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(draft, content, StandardOpenOption.SYNC, StandardOpenOption.WRITE);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  public Optional<Founder> founder(String name) {
    return founders.stream().filter(founder -> founder.name().equals(name)).findAny();
  }

  ClusterIdentity with(Authority issuing, String settled, @Nullable Incoming next) {
    return new ClusterIdentity(
        format, id, secret, founders, shards, copies, adminTokenHash, issuing, settled, next);
  }

  Authority requireAuthority() {
    if (authority == null) {
      throw FurrowException.refused("this cluster was created without TLS");
    }
    return authority;
  }

  String settledPem() {
    return trusted == null ? requireAuthority().certificatePem() : trusted;
  }

  private String trustedPem() {
    return settledPem() + (incoming == null ? "" : incoming.pem());
  }

  List<X509Certificate> trustedAuthorities() {
    return new Pem(FILE, trustedPem()).certificates();
  }

  boolean trustsOwnAuthority() {
    return trustedPem().contains(requireAuthority().certificatePem());
  }

  /** A fresh key from the cluster's own authority, or null if the cluster has no TLS. */
  @Nullable Credentials certify(String host) {
    if (authority == null) {
      return null;
    }
    if (!trustsOwnAuthority()) {
      throw FurrowException.badInput(
          "this cluster's certificates come from outside, and this node has none; run `furrow certificates supply`");
    }
    Credentials fresh = authority.certify(host);
    return new Credentials(fresh.key(), fresh.chain(), trustedAuthorities());
  }

  /** A signature that only a holder of the cluster's secret can make. */
  public byte[] sign(String message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      return mac.doFinal(message.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }

  @Override
  public String toString() {
    return "cluster " + id;
  }
}
