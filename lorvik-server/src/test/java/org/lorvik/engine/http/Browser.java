package org.lorvik.engine.http;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lorvik.engine.process.RuntimeFixtures;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Creating one skips the test if Chromium or its driver is not on PATH. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser(Path profileDirectory) {
    File driverFile = findProgram("chromedriver");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profileDirectory,
                "--window-size=1280,1400");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // The certificate of a test cluster is self-signed.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driverFile).build(), options);
  }

  /** Returns the visible text of an element, or the description of a canvas. */
  String getText(String id) {
    return (String)
        driver.executeScript(
            "const e = document.getElementById(arguments[0]); return e.hidden ? '' : e.ariaLabel ??"
                + " e.innerText",
            id);
  }

  void waitForText(String id, String expectedText) throws InterruptedException {
    RuntimeFixtures.waitUntil(
        "#" + id + " contains " + expectedText, () -> getText(id).contains(expectedText));
  }

  List<String> takeConsoleMessages() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String name) {
    Optional<File> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH");
    return program.orElseThrow();
  }
}
