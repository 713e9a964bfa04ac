package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of rows.
 *
 * @param partition the columns that folders named {@code column=value} give to all of its rows; a
 *     value may be null
 */
public record InputFile(
    Path path, Format format, long size, Map<String, @Nullable String> partition) {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern ESCAPED = Pattern.compile("(%\\p{XDigit}{2})+");

  /** The named files and all those under the named folders, each once, in order. */
  public static List<InputFile> list(List<Path> paths) {
    return list(paths, _ -> {});
  }

  /**
   * The same. A job may write a part that has no rows as a text file of no bytes. That is left out
   * with a note, unless no file has any, or it was named without being a finished job's.
   */
  public static List<InputFile> list(List<Path> paths, Consumer<String> notes) {
    List<InputFile> all = listAll(paths);
    Set<Path> named = Set.copyOf(paths);
    Map<Boolean, List<InputFile>> byEmptiness =
        all.stream()
            .collect(
                partitioningBy(
                    file ->
                        (!named.contains(file.path)
                                || Files.exists(file.path.resolveSibling("_SUCCESS")))
                            && file.hasNoText()));
    List<InputFile> empty = requireNonNull(byEmptiness.get(true));
    if (empty.isEmpty() || empty.size() == all.size()) {
      return all;
    }
    notes.accept(
        "Skipped, since it is empty: %s%s"
            .formatted(
                empty.getFirst().path,
                empty.size() == 1 ? "" : ", and " + (empty.size() - 1) + " more"));
    return requireNonNull(byEmptiness.get(false));
  }

  private boolean hasNoText() {
    if (format == Format.PARQUET || size == 0 || !Format.isCompressed(path)) {
      return format != Format.PARQUET && size == 0;
    }
    try (InputStream text = TextInput.open(this).bytes()) {
      return text.read() < 0;
    } catch (IOException damaged) {
      return false; // The reading itself gets there, and names the file.
    }
  }

  private static List<InputFile> listAll(List<Path> paths) {
    List<InputFile> found = new ArrayList<>();
    Map<Path, List<InputFile>> namesOfFile = new HashMap<>();
    Set<Path> plainFolders = new HashSet<>();
    UnfinishedJobs jobs = new UnfinishedJobs();
    SinkLogs sinks = new SinkLogs();
    CommitMarkers markers = new CommitMarkers();
    try {
      for (Path path : paths) {
        List<Path> files =
            Folders.settled(
                path,
                () -> Files.isDirectory(path) ? Folders.visibleFiles(path) : List.of(path),
                () -> jobs.refuse(path));
        if (files.isEmpty()) {
          throw FurrowException.badInput(path + " holds no files");
        }
        for (Path file : files) {
          long size = Files.size(file);
          if (!Files.isRegularFile(file)) {
            throw FurrowException.badInput(
                file + " is a pipe or a device; save it as a file first");
          }
          Path real = file.toRealPath();
          Format format = Format.ofInput(file);
          sinks.refuseUncommitted(real);
          markers.refuseUncommitted(real);
          if (format == Format.PARQUET) {
            TableFormat.refuseByName(real);
          }
          if (format == Format.PARQUET
              && real.getParent() instanceof Path folder
              && plainFolders.add(folder)) {
            TableFormat.refuseFilesIn(folder);
          }
          InputFile input = new InputFile(file, format, size, partitionOf(file));
          List<InputFile> others = namesOfFile.computeIfAbsent(real, _ -> new ArrayList<>());
          if (others.stream().noneMatch(other -> other.covers(input))) {
            others.stream().filter(input::covers).forEach(found::remove);
            others.removeIf(input::covers);
            for (InputFile other : others) {
              input.refuseLinkedFolder(other);
            }
            others.add(input);
            found.add(input);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return List.copyOf(found);
  }

  /**
   * Of two paths to one file. Partitions with equal contents may be links to it, and each counts,
   * but a link such as {@code latest} adds nothing.
   */
  private boolean covers(InputFile other) {
    return partition.entrySet().containsAll(other.partition.entrySet());
  }

  /** It may be another name for a partition, or another partition with the same rows. */
  private void refuseLinkedFolder(InputFile other) throws IOException {
    if (path.getParent() instanceof Path own
        && other.path.getParent() instanceof Path theirs
        && Files.isSameFile(own, theirs)) {
      throw FurrowException.badInput(
          "%s and %s are one folder; name only the one that you mean, or copy it"
              .formatted(theirs, own));
    }
  }

  public String sha256() {
    try (var in =
        new DigestInputStream(Files.newInputStream(path), MessageDigest.getInstance("SHA-256"))) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /** The partition column that stands for a table's column, or null. */
  @Nullable String partitionColumn(String column) {
    List<String> names = List.copyOf(partition.keySet());
    int index = ColumnNames.find(names, column);
    return index < 0 ? null : names.get(index);
  }

  FurrowException refusal(String cause) {
    return FurrowException.badInput(path + ": " + cause);
  }

  private static Map<String, @Nullable String> partitionOf(Path file) {
    Map<String, @Nullable String> columns = new LinkedHashMap<>();
    for (int level = 0; level < file.getNameCount() - 1; level++) {
      String[] pair = file.getName(level).toString().split("=", 2);
      if (pair.length == 2) {
        columns.put(unescape(pair[0]), pair[1].equals(HIVE_NULL) ? null : unescape(pair[1]));
      }
    }
    return columns;
  }

  /** Unlike in a URL, a plus or a lone percent sign stands for itself. */
  private static String unescape(String text) {
    return ESCAPED
        .matcher(text)
        .replaceAll(escapes -> Matcher.quoteReplacement(URLDecoder.decode(escapes.group(), UTF_8)));
  }
}
