package dev.furrow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadRaceTest {
  @TempDir Path folder;

  @Test
  @KnownBug(failsWith = "objects of one file")
  void twoNodesThatUploadAtOnceLeaveOneObject() throws IOException {
    Path file = Files.writeString(folder.resolve("run"), "rows");
    String sha256 = FileDigests.of(file);
    ObjectStore objects =
        ObjectStore.at(ArchiveUrl.of(Files.createDirectories(folder.resolve("archive"))));
    ObjectStore overtaken =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("putIfAbsent")) {
                    new Archive(objects, "cluster", folder).upload(sha256, file);
                  }
                  return method.invoke(objects, arguments);
                });

    new Archive(overtaken, "cluster", folder).upload(sha256, file);

    assertThat(objects.keys("files/")).as("objects of one file").hasSize(1);
  }
}
