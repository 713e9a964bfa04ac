package dev.furrow.server;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.net.Certificates;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line's command of this name describes the options, and hands them on. */
@Command(name = "certificates")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class CertificatesCommand implements Callable<Integer> {
  @Parameters String step;

  @Option(names = "--identity", required = true)
  Path folder;

  @Option(names = "--ca")
  @Nullable Path ca;

  @Option(names = "--name")
  @Nullable String name;

  @Option(names = "--advertise")
  @Nullable String advertise;

  @Option(names = "--cert")
  @Nullable Path cert;

  @Option(names = "--key")
  @Nullable Path key;

  @Override
  public Integer call() throws IOException {
    if (ca != null && !step.equals("trust")) {
      throw FurrowException.badInput("--ca goes with `trust`");
    }
    if ((name != null || advertise != null || cert != null || key != null)
        && !step.equals("supply")) {
      throw FurrowException.badInput("--name, --advertise, --cert and --key go with `supply`");
    }
    Certificates certificates = new Certificates(folder, Instant.now());
    switch (step) {
      case "show" -> {}
      case "trust" -> certificates.trust(ca == null ? null : Pem.read(ca));
      case "reissue" -> certificates.reissue();
      case "supply" -> supply(certificates);
      case "finish" -> certificates.finish();
      case "cancel" -> certificates.cancel();
      default ->
          throw FurrowException.badInput(
              "'" + step + "' is not show, trust, reissue, supply, finish or cancel");
    }
    System.out.println(Json.MAPPER.writeValueAsString(Map.of("certificates", certificates.list())));
    return 0;
  }

  private void supply(Certificates certificates) throws IOException {
    if (name == null || cert == null || key == null) {
      throw FurrowException.badInput("`supply` needs --name, --cert and --key");
    }
    NodeAddress address = NodeCommand.addressOf(ClusterIdentity.read(folder), name, advertise);
    certificates.supply(name, address.host(), Pem.read(cert), Pem.read(key));
  }
}
