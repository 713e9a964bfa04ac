package dev.furrow.cli;

import dev.furrow.client.LoadRequest;
import dev.furrow.core.FurrowException;
import dev.furrow.files.InputFile;
import dev.furrow.files.Place;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What load, import and patch share: begin, stage the files, and publish. */
abstract class BatchCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "TARGET", description = TableCommand.TARGET)
  String target;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = RowInput.FILES)
  List<Place> paths;

  @Option(names = "--reason", paramLabel = "TEXT", description = WHY)
  @Nullable String reason;

  @Mixin PublishOptions publishing;
  @Mixin RowOptions options;

  abstract LoadRequest request();

  @Override
  public final void run() {
    List<InputFile> files = session().filesIn(paths);
    List<LoadRequest.File> digests = Staging.digests(session(), files);
    Staging load =
        Staging.begin(
            session(),
            request()
                .withFiles(digests)
                .withReason(reason)
                .withOptions(KeptOptions.encode(files, digests, options, publishing)));
    long rows;
    try {
      rows = load.stage(files, options);
    } catch (RuntimeException e) {
      FurrowException failure = FurrowException.of(e);
      if (failure.code().retryable()) {
        throw Advice.add(
            failure,
            "Nothing is visible. Go on with: furrow loads resume " + load.id() + " FILE...");
      }
      load.discard();
      throw e;
    }
    try {
      load.publish(publishing, rows);
    } finally {
      if (publishing.dryRun) {
        load.discard();
      }
    }
  }
}
