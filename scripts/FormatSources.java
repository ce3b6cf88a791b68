import com.google.googlejavaformat.java.Main;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs google-java-format, which takes no directories, on every Java source file. */
final class FormatSources {
  private FormatSources() {}

  /** Takes one argument: {@code --check} or {@code --replace}. */
  public static void main(String[] arguments) throws Exception {
    boolean isCheck = arguments[0].equals("--check");
    List<String> options =
        new ArrayList<>(
            isCheck ? List.of("--dry-run", "--set-exit-if-changed") : List.of("--replace"));
    PathMatcher sources = FileSystems.getDefault().getPathMatcher("glob:{scripts,**/src}/**.java");
    try (Stream<Path> paths = Files.walk(Path.of(""))) {
      paths.filter(sources::matches).map(Path::toString).forEach(options::add);
    }
    PrintWriter output = new PrintWriter(System.err, true, Charset.defaultCharset());
    int exitCode = new Main(output, output, System.in).format(options.toArray(String[]::new));
    output.flush();
    if (isCheck && exitCode != 0) {
      System.err.println("The files above are not formatted; run scripts/format.");
    }
    System.exit(exitCode);
  }
}
