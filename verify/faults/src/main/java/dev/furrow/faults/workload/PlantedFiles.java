package dev.furrow.faults.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Finds planted texts in the folders of a running cluster. */
public final class PlantedFiles {
  private static final Pattern PLANTED = Pattern.compile("planted-[0-9a-f]{16}");
  private static final int LENGTH = text(0).length();
  private static final int PIECE_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[PIECE_BYTES];
  private static final byte[] GZIP = {0x1f, (byte) 0x8b, 8};

  private PlantedFiles() {}

  public static String text(long number) {
    return "planted-%016x".formatted(number);
  }

  /** The files that have each text. */
  public static Map<String, List<String>> search(List<Path> folders) {
    Map<String, List<String>> found = new TreeMap<>();
    for (Path file : folders.stream().map(Path::toFile).flatMap(PlantedFiles::filesIn).toList()) {
      textsIn(file)
          .forEach(
              text -> found.computeIfAbsent(text, _ -> new ArrayList<>()).add(file.toString()));
    }
    return found;
  }

  /** Unlike a walk, this passes over whatever is deleted meanwhile. */
  private static Stream<Path> filesIn(File place) {
    return place.listFiles() instanceof File[] inside
        ? Stream.of(inside).flatMap(PlantedFiles::filesIn)
        : Stream.of(place.toPath()).filter(Files::isRegularFile);
  }

  private static Set<String> textsIn(Path file) {
    // The archive's cache is a huge sparse file, which fills from its start.
    boolean sparse = file.endsWith("archive-scratch/cache");
    Set<String> texts = new TreeSet<>();
    try (InputStream raw = new BufferedInputStream(Files.newInputStream(file));
        InputStream in = unzipped(raw)) {
      String window = "";
      byte[] piece = in.readNBytes(PIECE_BYTES);
      while (piece.length > 0 && !(sparse && Arrays.equals(piece, ZEROS))) {
        window =
            window.substring(Math.max(0, window.length() - LENGTH)) + new String(piece, ISO_8859_1);
        PLANTED.matcher(window).results().map(MatchResult::group).forEach(texts::add);
        piece = in.readNBytes(PIECE_BYTES);
      }
    } catch (NoSuchFileException | EOFException _) {
      // It was deleted meanwhile, or is still being written.
    } catch (IOException e) {
      throw new UncheckedIOException(file.toString(), e);
    }
    return texts;
  }

  private static InputStream unzipped(InputStream in) throws IOException {
    in.mark(GZIP.length);
    boolean zipped = Arrays.equals(in.readNBytes(GZIP.length), GZIP);
    in.reset();
    return zipped ? new GZIPInputStream(in) : in;
  }
}
