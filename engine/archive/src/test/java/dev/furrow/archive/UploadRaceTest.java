package dev.furrow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.ArchiveUrl;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadRaceTest {
  @TempDir Path folder;

  @Test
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

  @Test
  void manyNodesThatUploadManyFilesLeaveOneObjectOfEachAndNothingElse() throws IOException {
    ObjectStore objects =
        ObjectStore.at(ArchiveUrl.of(Files.createDirectories(folder.resolve("archive"))));
    List<CompletableFuture<Void>> uploads = new ArrayList<>();
    for (int run = 0; run < 20; run++) {
      Path file = Files.writeString(folder.resolve("run" + run), "rows " + run);
      String sha256 = FileDigests.of(file);
      for (int node = 0; node < 3; node++) {
        Archive archive = new Archive(objects, "cluster", folder);
        Runnable upload =
            node == 0 ? () -> archive.secure(sha256, file) : () -> archive.upload(sha256, file);
        uploads.add(CompletableFuture.runAsync(upload, Thread::startVirtualThread));
      }
    }
    uploads.forEach(CompletableFuture::join);

    assertThat(objects.keys("files/")).hasSize(20);
    assertThat(objects.keys("uploading/")).isEmpty();
  }

  @Test
  void aNodeThatDiedInAnUploadStopsNoOther() throws IOException {
    Path file = Files.writeString(folder.resolve("run"), "rows");
    String sha256 = FileDigests.of(file);
    ObjectStore objects =
        ObjectStore.at(ArchiveUrl.of(Files.createDirectories(folder.resolve("archive"))));
    objects.putIfAbsent("uploading/" + sha256, new byte[0]);

    new Archive(objects, "cluster", folder).upload(sha256, file);

    assertThat(objects.keys("files/")).hasSize(1);
    assertThat(objects.keys("uploading/")).isEmpty();
  }
}
