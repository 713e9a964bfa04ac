package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses a folder that a job is still filling, or was when it died. */
final class UnfinishedJobs {
  /** The folders in which Hadoop, Spark, Hive, EMR and Beam keep what they have yet to commit. */
  private static final Pattern WORK_FOLDER =
      Pattern.compile(
          "_temporary|__magic(_job-.*)?|_(task_)?tmp\\..+|_(SCRATCH|DYN)\\d.*"
              + "|\\.(spark-staging|hive-staging|emrfs_staging|temp-beam).*");

  private final Set<Path> searched = new HashSet<>();

  /** Looks all through a named folder, and around a named part or partition of a job's output. */
  void refuse(Path named) throws IOException {
    if (Files.isDirectory(named)) {
      refuseUnder(named);
    } else if (!Files.isRegularFile(named)) {
      return;
    }
    for (Path part = named.toRealPath();
        part.getParent() instanceof Path folder && isPart(part, folder);
        part = folder) {
      if (searched.add(folder) && Files.isReadable(folder)) {
        entriesOf(folder).forEach(UnfinishedJobs::refuseMark);
      }
    }
  }

  private static boolean isPart(Path entry, Path folder) {
    String name = entry.getFileName().toString();
    return name.contains("=")
        || (!Files.isDirectory(entry)
            && (name.startsWith("part-")
                || ExportFolder.isMark(name)
                || String.valueOf(folder.getFileName()).contains("=")));
  }

  private static void refuseUnder(Path folder) throws IOException {
    for (Path entry : entriesOf(folder)) {
      refuseMark(entry);
      if (!Folders.isHidden(entry.getFileName().toString()) && Files.isDirectory(entry)) {
        refuseUnder(entry);
      }
    }
  }

  private static List<Path> entriesOf(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  private static void refuseMark(Path entry) {
    String name = entry.getFileName().toString();
    boolean standsForFolder = name.endsWith(Folders.STANDS_FOR_FOLDER);
    boolean isWork =
        WORK_FOLDER.matcher(name.replace(Folders.STANDS_FOR_FOLDER, "")).matches()
            && (standsForFolder || Files.isDirectory(entry));
    if (ExportFolder.isMark(name)) {
      throw FurrowException.badInput(
          entry.getParent()
              + " is from an export that has not finished, so rows may be missing. Wait for it, or delete the folder and export again");
    }
    if (isWork) {
      throw FurrowException.badInput(
          entry
              + " belongs to a job that has not finished, so files may be missing. Wait for the job or run it again, or delete that folder if the files are all there");
    }
  }
}
