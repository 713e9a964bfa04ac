package dev.furrow.cli;

import dev.furrow.local.ClusterInit;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificates",
    description = {
      "Show, rotate or supply the certificates of an identity folder.",
      "A move to a new authority goes: trust; reissue, or supply for each node; finish.",
      "After each of the three, copy the changed files to every node and restart one at a time."
    },
    footer = "  furrow certificates supply --identity identity --name a --cert a.pem --key a.key")
final class CertificatesCommand extends Subcommand implements Runnable {
  @Parameters(paramLabel = "STEP", description = "show, trust, reissue, supply, finish or cancel.")
  String step;

  // These are handed to the node program as they are.
  @Option(
      names = "--identity",
      required = true,
      paramLabel = "DIR",
      description = "The folder that `furrow init` made.")
  Path identity;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "With trust: your authority's root. Default: a new one of the cluster's own.")
  @Nullable Path ca;

  @Option(names = "--name", paramLabel = "NAME", description = "With supply: the node.")
  @Nullable String name;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Its address, if `furrow node` is given one.")
  @Nullable String advertise;

  @Option(names = "--cert", paramLabel = "FILE", description = "Its certificate, then the chain.")
  @Nullable Path cert;

  @Option(names = "--key", paramLabel = "FILE", description = "Its private key.")
  @Nullable Path key;

  @Override
  public void run() {
    output().result(ClusterInit.certificates(step, givenOptions()));
  }
}
