package org.lorvik.testing.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists and copies the files below a local directory. */
public final class FileTrees {
  private FileTrees() {}

  public static void copyFiles(Path source, Path target) throws IOException {
    for (Path file : listFiles(source, "")) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  /** Returns the files whose path contains {@code text}. Tolerates concurrent deletion. */
  public static List<Path> listFiles(Path directory, String text) {
    String[] names = directory.toFile().list();
    if (names == null) {
      boolean matches = Files.isRegularFile(directory) && directory.toString().contains(text);
      return matches ? List.of(directory) : List.of();
    }
    return Stream.of(names)
        .flatMap(name -> listFiles(directory.resolve(name), text).stream())
        .toList();
  }
}
