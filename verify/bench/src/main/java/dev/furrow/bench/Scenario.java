package dev.furrow.bench;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** A trial of the slowest requests. It is only a name for the defaults of some other options. */
enum Scenario {
  CALM,
  RISING,
  SICK_NODE,
  SLOW_NODE,
  THREE_FAILURES,
  BUSY_KEYS,
  MERCHANT,
  NEIGHBOURS,
  SHARED_DISK,
  OVERLOAD,
  OVERLOAD_JAVA,
  OVERLOAD_FRAUD,
  DRAIN,
  SPLIT,
  RESTART_ALL;

  /** Nodes so small that one machine's driver can send three times what they answer. */
  private static final String SMALL_NODES =
      " --borrowers=1000 --node-cores=2 --node-memory=6 --quick-set-up=true --warmup=45s --ramp=35s";

  /**
   * Of two settings of one option, the first holds. A flag that is set here needs a {@code
   * fallbackValue}, or giving it would turn it off.
   */
  private String options(double rate) {
    return switch (this) {
          case CALM -> "--duration=10m --nightly-at=1m";
          case RISING ->
              "--warmup=30s --ramp=30s --trouble-for=1m --duration=80s --burst=" + 3 * rate;
          case SICK_NODE ->
              "--sick-node=cpu-25,cpu-6,slow-disk,frozen,cut-off,killed --trouble-at=30s --duration=7m";
          case SLOW_NODE -> "--sick-node=cpu-25,cpu-6 --trouble-at=20s --duration=110s";
          case THREE_FAILURES -> "--lag-at=1m --rollbacks-at=35m --duration=45m";
          case BUSY_KEYS -> "--busy-keys=true";
          case MERCHANT -> "--merchant=10000000";
          case NEIGHBOURS -> "--neighbour=slow-model,wide-reads,portfolio,training --duration=130s";
          case SHARED_DISK -> "--shared-disk=true --duration=45s";
          case OVERLOAD -> "--overload=1.5,3 --trouble-at=15s --duration=85s --connections=3000";
          case OVERLOAD_JAVA ->
              "--overload=1.5,3 --trouble-at=15s --duration=85s --java-client=true";
          case OVERLOAD_FRAUD ->
              "--shape=fraud --nodes=6 --node-cores=1 --node-memory=4 " + OVERLOAD.options(rate);
          case DRAIN -> "--drain=true --nodes=6 --load=0.3 --duration=3m";
          case SPLIT -> "--split=true --duration=2m";
          case RESTART_ALL -> "--restart-all=true --duration=2m";
        }
        + " --shape=harrow";
  }

  /** Whether it takes small nodes, at a share of their capacity, unless told otherwise. */
  private boolean choosesItsSize() {
    return this != RISING && this != THREE_FAILURES;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static final class Name extends EnumName<Scenario> {
    Name() {
      super(values());
    }
  }

  static final class Defaults implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      if (!(argument instanceof OptionSpec option
          && option.command().findOption("--scenario").getValue() instanceof Scenario scenario)) {
        return null;
      }
      CommandSpec command = option.command();
      Double rate = command.findOption("--rate").getValue();
      String settings = scenario.options(requireNonNullElse(rate, Options.USUAL_RATE));
      if (scenario.choosesItsSize() && command.findOption("--url").getValue() == null) {
        boolean hasRate = rate != null || command.findOption("--capacity").getValue() != null;
        settings += SMALL_NODES + (hasRate ? "" : " --find-capacity=true");
      }
      String prefix = option.longestName() + "=";
      return Arrays.stream(settings.split(" ", -1))
          .filter(setting -> setting.startsWith(prefix))
          .map(setting -> setting.substring(prefix.length()))
          .findFirst()
          .orElse(null);
    }
  }
}
