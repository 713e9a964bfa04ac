package dev.furrow.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class ScenarioTest {
  @Test
  void aFlagThatIsGivenIsOnInEveryScenario() {
    List<String> flags =
        new CommandLine(new BenchCommand())
            .getCommandSpec().options().stream()
                .filter(option -> option.typeInfo().isBoolean())
                .map(OptionSpec::longestName)
                .toList();
    assertThat(flags).contains("--find-capacity");

    for (Scenario scenario : Scenario.values()) {
      for (String flag : flags) {
        CommandLine line = new CommandLine(new BenchCommand());
        line.parseArgs("--scenario", scenario.toString(), flag);
        Object value = line.getCommandSpec().findOption(flag).getValue();
        assertThat(value).as("%s in %s", flag, scenario).isEqualTo(true);
      }
    }
  }
}
