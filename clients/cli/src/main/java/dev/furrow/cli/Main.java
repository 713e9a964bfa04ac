package dev.furrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.bench.BenchCommand;
import dev.furrow.core.FurrowException;
import dev.furrow.faults.FaultsCommand;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code furrow} command. */
@Command(
    name = "furrow",
    description = "A bitemporal feature store with a gated model registry.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Main.Version.class,
    footer = {
      "",
      "Furrow talks to FURROW_URL (one or more, comma-separated) with FURROW_TOKEN, or",
      "else to the local cluster that was started last.",
      "",
      "Start with: furrow demo"
    })
public final class Main {
  private static final String JSON = "--json";
  private static final int USAGE_EXIT_CODE = 2;
  private static final int HELP_WIDTH = 100;

  /** In the order of the help. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          StatusCommand.class,
          ApplyCommand.class,
          CatalogCommand.class,
          TableCommand.class,
          IngestCommand.class,
          HeartbeatCommand.class,
          LoadCommand.class,
          ImportCommand.class,
          PatchCommand.class,
          LoadsCommand.class,
          RejectsCommand.class,
          GapsCommand.class,
          ShardsCommand.class,
          UpgradeCommand.class,
          NightlyCommand.class,
          ArchiveCommand.class,
          EraseCommand.class,
          ErasuresCommand.class,
          ConfirmRestoreCommand.class,
          ConfirmTimeCommand.class,
          ViewCommand.class,
          ReadCommand.class,
          HistoryCommand.class,
          TrainingSetCommand.class,
          ScoreSetCommand.class,
          ExportCommand.class,
          ModelCommand.class,
          GateCommand.class,
          MonitorsCommand.class,
          PromoteCommand.class,
          RollbackCommand.class,
          WithdrawCommand.class,
          OverrideCommand.class,
          ScoreCommand.class,
          DecisionsCommand.class,
          ExplainCommand.class,
          TokensCommand.class,
          AuditCommand.class,
          DisclosuresCommand.class,
          BackupCommand.class,
          InitCommand.class,
          CertificatesCommand.class,
          NodeCommand.class,
          BenchCommand.class,
          FaultsCommand.class,
          CompletionCommand.class);

  @Option(
      names = JSON,
      scope = ScopeType.INHERIT,
      description = "Print one JSON value, and nothing else, on standard output.")
  boolean json;

  @Option(
      names = {"-h", "--help"},
      scope = ScopeType.INHERIT,
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show Furrow's version.")
  boolean version;

  final Session session;

  private Main(Session session) {
    this.session = session;
  }

  public static void main(String[] arguments) {
    var out = new PrintWriter(System.out, true, UTF_8);
    var err = new PrintWriter(System.err, true, UTF_8);
    System.exit(run(List.of(arguments), System.getenv(), out, err));
  }

  static int run(
      List<String> arguments, Map<String, String> environment, PrintWriter out, PrintWriter err) {
    // Known before parsing, so that a usage error is JSON too.
    List<String> words = arguments.stream().filter(word -> !word.equals(JSON)).toList();
    Output output = new Output(out, err, arguments.contains(JSON));
    try (Session session = new Session(environment, output)) {
      return parser(session, words.isEmpty() ? "" : words.getFirst())
          .setOut(out)
          .setErr(err)
          .execute(words.isEmpty() ? new String[] {"--help"} : words.toArray(String[]::new));
    } catch (Error failure) {
      // Otherwise a thread that still waits would keep the process alive.
      output.error(Advice.explain(failure));
      return 1;
    }
  }

  /** Only the named command is described to the parser, if there is one: that halves start-up. */
  static CommandLine parser(Session session, String commandName) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(commandName))
            .toList();
    CommandLine parser = new CommandLine(new Main(session));
    for (Class<?> type : named.isEmpty() ? COMMANDS : named) {
      parser.addSubcommand(type);
    }
    return Converters.register(parser)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler((mistake, _) -> misused(session.output(), mistake))
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              session.output().error(Advice.explain(failure));
              return 1;
            });
  }

  private static int misused(Output output, ParameterException mistake) {
    String message = String.valueOf(mistake.getMessage());
    if (mistake instanceof UnmatchedArgumentException unknown
        && !unknown.getSuggestions().isEmpty()) {
      message += "\nDid you mean " + unknown.getSuggestions().getFirst() + "?";
    }
    String command = mistake.getCommandLine().getCommandSpec().qualifiedName();
    output.error(FurrowException.badInput(message + "\nSee: " + command + " --help"));
    return USAGE_EXIT_CODE;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Furrow " + TextFiles.resource("version.txt").strip()};
    }
  }
}
