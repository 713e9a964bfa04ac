package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Searches a cluster's data and logs, and the folder {@code archive} beside them. */
public final class StoredFiles {
  private StoredFiles() {}

  public static List<String> withAny(List<String> spellings, TestCluster cluster) {
    return Stream.of(cluster.nodes().dir(), cluster.dir().resolve("archive"))
        .flatMap(folder -> filesIn(folder.toFile()))
        .filter(file -> spellings.stream().anyMatch(contentOf(file)::contains))
        .map(file -> cluster.dir().relativize(file).toString())
        .toList();
  }

  /** Folders come and go meanwhile. */
  private static Stream<Path> filesIn(File place) {
    return place.listFiles() instanceof File[] inside
        ? Stream.of(inside).flatMap(StoredFiles::filesIn)
        : Stream.of(place.toPath()).filter(Files::isRegularFile);
  }

  /** The archive's cache is a huge sparse file, which fills from its start. */
  private static String contentOf(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes =
          file.endsWith("archive-scratch/cache") ? in.readNBytes(16 << 20) : in.readAllBytes();
      boolean isGzipped =
          bytes.length > 2 && bytes[0] == 0x1f && bytes[1] == (byte) 0x8b && bytes[2] == 8;
      return new String(
          isGzipped ? new GZIPInputStream(new ByteArrayInputStream(bytes)).readAllBytes() : bytes,
          ISO_8859_1);
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
