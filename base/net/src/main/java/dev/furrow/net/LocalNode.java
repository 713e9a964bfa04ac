package dev.furrow.net;

import dev.furrow.core.FurrowException;
import org.jspecify.annotations.Nullable;

/**
 * Who this process is in its cluster.
 *
 * @param address where others reach it
 * @param listenHost the interface that both of its ports bind
 * @param credentials null if the cluster has no TLS
 */
public record LocalNode(
    ClusterIdentity cluster,
    String name,
    NodeAddress address,
    String listenHost,
    String zone,
    @Nullable Credentials credentials) {

  public static LocalNode of(
      ClusterIdentity cluster, String name, NodeAddress address, String listenHost, String zone) {
    return of(cluster, name, address, listenHost, zone, null);
  }

  /** With the credentials that were supplied from outside, if any. */
  public static LocalNode of(
      ClusterIdentity cluster,
      String name,
      NodeAddress address,
      String listenHost,
      String zone,
      @Nullable Credentials supplied) {
    if (cluster.authority() == null && !NodeAddress.isLoopback(listenHost)) {
      throw FurrowException.badInput(
          "this cluster has no TLS keys, so it listens on loopback only, not on "
              + listenHost
              + "; create it with `furrow init --tls` or with its real addresses");
    }
    return new LocalNode(
        cluster,
        name,
        address,
        listenHost,
        zone,
        supplied == null ? cluster.certify(address.host()) : supplied);
  }

  @Override
  public String toString() {
    return name + " at " + address;
  }
}
