package dev.furrow.bench;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** A trial of the slowest requests. It is only a name for the defaults of some other options. */
enum Scenario {
  CALM,
  RISING,
  SICK_NODE,
  THREE_FAILURES,
  BUSY_KEYS,
  MERCHANT,
  NEIGHBOURS,
  OVERLOAD,
  RESTART_ALL;

  private String options(double rate) {
    return "--shape=harrow "
        + switch (this) {
          case CALM -> "--duration=10m --nightly-at=1m";
          case RISING ->
              "--warmup=30s --ramp=30s --trouble-for=1m --duration=80s --burst=" + 3 * rate;
          case SICK_NODE -> "--sick-node=slow-disk,frozen,killed --trouble-at=20s --duration=3m";
          case THREE_FAILURES -> "--lag-at=1m --rollbacks-at=35m --duration=45m";
          case BUSY_KEYS -> "--busy-keys=true";
          case MERCHANT -> "--merchant=10000000";
          case NEIGHBOURS -> "--neighbour=slow-model,wide-reads,portfolio,training --duration=130s";
          case OVERLOAD -> "--overload=1.5,3 --duration=90s";
          case RESTART_ALL -> "--restart-all=true --duration=90s";
        };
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
      double rate = option.command().findOption("--rate").getValue();
      String prefix = option.longestName() + "=";
      return Arrays.stream(scenario.options(rate).split(" ", -1))
          .filter(setting -> setting.startsWith(prefix))
          .map(setting -> setting.substring(prefix.length()))
          .findFirst()
          .orElse(null);
    }
  }
}
