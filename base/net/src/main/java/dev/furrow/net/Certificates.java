package dev.furrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.net.ClusterIdentity.Incoming;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the certificates of an identity folder. A node reads them as it starts.
 *
 * <p>A folder is <b>settled</b>, or <b>moving</b> to an incoming authority, which it trusts beside
 * the old. {@link #trust} starts a move; {@link #finish} ends it without the old authority, and
 * {@link #cancel} without the incoming one.
 *
 * <p>Invariants: the supplied certificates in the folder are trusted, and if there are none, so is
 * the authority with which nodes certify themselves. A step that is refused writes nothing.
 */
public final class Certificates {
  /** A certificate, and what the folder has it for. */
  public record Entry(String role, String subject, String expires) {}

  private static final String SUPPLIED_PREFIX = "node-";
  private static final String SUPPLIED_SUFFIX = ".keys";

  private final Path folder;
  private final Instant now;

  public Certificates(Path folder, Instant now) {
    this.folder = folder;
    this.now = now;
  }

  /** Starts a move to these authorities, or if null to a new one of the cluster's own. */
  public void trust(@Nullable Pem outside) throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(folder);
    if (identity.incoming() != null) {
      throw FurrowException.refused(
          "a move to another authority is under way; end it with `furrow certificates finish` or `cancel`");
    }
    Incoming incoming;
    if (outside == null) {
      Authority own = Authority.generate(identity.id());
      incoming = new Incoming(own.certificatePem(), own);
    } else {
      CertificateChecks.requireAuthorities(outside.certificates(), now);
      incoming = new Incoming(Pem.of(outside.certificates()), null);
    }
    store(identity.with(identity.requireAuthority(), identity.settledPem(), incoming));
  }

  /** Has nodes certify themselves with the incoming authority. */
  public void reissue() throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(folder);
    if (!(incoming(identity).own() instanceof Authority own)) {
      throw FurrowException.refused(
          "the new authority is not the cluster's own; run `furrow certificates supply` for each node");
    }
    store(identity.with(own, identity.settledPem(), identity.incoming()));
  }

  public void finish() throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(folder);
    store(identity.with(identity.requireAuthority(), incoming(identity).pem(), null));
  }

  public void cancel() throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(folder);
    var _ = incoming(identity);
    store(identity.with(identity.requireAuthority(), identity.settledPem(), null));
  }

  /** Gives a node a certificate from outside. It shares a file with its key, to change at once. */
  public void supply(String node, String host, Pem chain, Pem key) throws IOException {
    Credentials checked = checked(ClusterIdentity.read(folder), host, chain, key);
    String text = Pem.of(checked.chain()) + Pem.of(checked.key());
    ClusterIdentity.replacePrivately(fileOf(node), text.getBytes(UTF_8));
  }

  /** What was supplied for a node, or null if it is to certify itself. */
  public @Nullable Credentials suppliedFor(ClusterIdentity identity, String node, String host) {
    if (!Files.exists(fileOf(node))) {
      return null;
    }
    Pem both = Pem.read(fileOf(node));
    return checked(identity, host, both, both);
  }

  public List<Entry> list() throws IOException {
    ClusterIdentity identity = ClusterIdentity.read(folder);
    List<Entry> entries = new ArrayList<>();
    for (X509Certificate authority : identity.trustedAuthorities()) {
      String pem = Pem.of(List.of(authority));
      String role = identity.settledPem().contains(pem) ? "authority" : "new authority";
      boolean issues = identity.requireAuthority().certificatePem().equals(pem);
      entries.add(entry(issues ? role + ", issuing" : role, authority));
    }
    for (Path file : suppliedFiles()) {
      entries.add(entry(file.getFileName().toString(), Pem.read(file).certificates().getFirst()));
    }
    return entries;
  }

  private static Entry entry(String role, X509Certificate certificate) {
    return new Entry(
        role,
        certificate.getSubjectX500Principal().toString(),
        Credentials.expiryOf(certificate).toString());
  }

  private Credentials checked(ClusterIdentity identity, String host, Pem chain, Pem key) {
    var credentials =
        new Credentials(key.key(), chain.certificates(), identity.trustedAuthorities());
    CertificateChecks.requireUsable(credentials, host, now);
    return credentials;
  }

  private void store(ClusterIdentity changed) throws IOException {
    List<Path> supplied = suppliedFiles();
    for (Path file : supplied) {
      if (!CertificateChecks.leadsTo(Pem.read(file).certificates(), changed.trustedAuthorities())) {
        throw FurrowException.refused(
            file
                + " would not be trusted; replace it with `furrow certificates supply`, or delete it");
      }
    }
    if (supplied.isEmpty() && !changed.trustsOwnAuthority()) {
      throw FurrowException.refused(
          "the nodes' certificates are from an authority that would not be trusted; a move goes"
              + " `trust`, then `reissue` or `supply`, then `finish`");
    }
    changed.replace(folder);
  }

  private static Incoming incoming(ClusterIdentity identity) {
    if (identity.incoming() instanceof Incoming incoming) {
      return incoming;
    }
    throw FurrowException.refused(
        "no move to another authority is under way; `furrow certificates trust` starts one");
  }

  private Path fileOf(String node) {
    return folder.resolve(SUPPLIED_PREFIX + node + SUPPLIED_SUFFIX);
  }

  private List<Path> suppliedFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(SUPPLIED_PREFIX))
          .filter(file -> file.toString().endsWith(SUPPLIED_SUFFIX))
          .sorted()
          .toList();
    }
  }
}
