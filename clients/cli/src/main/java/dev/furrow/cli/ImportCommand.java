package dev.furrow.cli;

import dev.furrow.client.LoadRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description = {
      "Load history from before Furrow had it.",
      "In training, a row counts from its available_at column, or else --available-after later."
    },
    footer = {
      "  furrow import account_events history/ --available-after 1h \\",
      "      --from 2025-01-01T00:00:00Z --to 2027-01-01T00:00:00Z"
    })
final class ImportCommand extends BatchCommand {
  static final String AVAILABLE_AFTER =
      "How long after its event time, or in a batch source after its load's end, a row would have been known.";

  @Mixin RangeOptions times;

  @Option(names = "--available-after", paramLabel = "D", description = AVAILABLE_AFTER)
  @Nullable Duration availableAfter;

  @Override
  LoadRequest request() {
    return LoadRequest.history(target, times.range(), availableAfter);
  }
}
