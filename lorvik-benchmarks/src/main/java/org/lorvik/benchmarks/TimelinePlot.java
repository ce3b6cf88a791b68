package org.lorvik.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Draws the crash with the median stall of each series, on one time axis, as SVG. */
final class TimelinePlot {
  private static final int WIDTH = 900;
  private static final int MARGIN = 20;
  private static final int ROW_HEIGHT = 52;
  private static final int BAR_HEIGHT = 22;

  private enum Phase {
    SUPERSTEP("#9ecae1"),
    DETECTION("#969696"),
    RELOAD("#e69f00"),
    REDO("#b2182b");

    final String color;

    Phase(String color) {
      this.color = color;
    }
  }

  private final StringBuilder svg = new StringBuilder();

  /** The axis, in milliseconds since the last superstep before the crash. */
  private final double startMillis;

  private final double endMillis;

  private TimelinePlot(double longestMillis) {
    this.startMillis = -0.2 * longestMillis;
    this.endMillis = 1.2 * longestMillis;
  }

  static void writePlot(List<CrashSeries> allSeries, Path file) throws IOException {
    List<CrashSeries> rows = allSeries.stream().filter(series -> !series.stalls.isEmpty()).toList();
    double longestMillis =
        rows.stream()
            .map(CrashSeries::getMedianStall)
            .mapToDouble(
                stall ->
                    stall.trace().getCompletionMillis(stall.superstep()) - stall.getStartMillis())
            .reduce(1, Math::max);
    Files.writeString(file, new TimelinePlot(longestMillis).drawRows(rows));
  }

  private String drawRows(List<CrashSeries> rows) {
    int axisY = MARGIN + 30 + rows.size() * ROW_HEIGHT;
    appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif'"
            + " font-size='13'>",
        WIDTH, axisY + 50);
    appendLine("<rect width='100%%' height='100%%' fill='white'/>");
    for (Phase phase : Phase.values()) {
      int x = MARGIN + 120 * phase.ordinal();
      appendLine("<rect x='%d' y='10' width='14' height='14' fill='%s'/>", x, phase.color);
      drawText(x + 20, 22, "start", phase.name().toLowerCase(Locale.ROOT));
    }
    for (int index = 0; index < rows.size(); index++) {
      drawRow(rows.get(index), MARGIN + 40 + index * ROW_HEIGHT);
    }
    double magnitude = Math.pow(10, Math.floor(Math.log10(endMillis / 2)));
    double tickMillis = endMillis / magnitude > 10 ? 2 * magnitude : magnitude;
    for (int tick = 0; tick * tickMillis < endMillis; tick++) {
      double x = getX(tick * tickMillis);
      appendLine("<path d='M%.1f %d v5' stroke='black'/>", x, axisY);
      drawText(x, axisY + 20, "middle", Metrics.roundNumber(tick * tickMillis / 1e3).toString());
    }
    appendLine("<path d='M%d %d H%d' stroke='black'/>", MARGIN, axisY, WIDTH - MARGIN);
    drawText(
        WIDTH / 2.0, axisY + 40, "middle", "seconds since the last superstep before the crash");
    return svg.append("</svg>\n").toString();
  }

  private void drawRow(CrashSeries series, int y) {
    Stall stall = series.getMedianStall();
    JobTrace trace = stall.trace();
    double origin = (double) stall.getStartMillis();
    drawText(
        MARGIN, y - 6, "start", series.name + ": stall " + Math.round(stall.getMillis()) + " ms");
    for (int superstep = 1; superstep <= trace.getLastSuperstep(); superstep++) {
      drawBar(
          Phase.SUPERSTEP,
          trace.getCompletionMillis(superstep - 1) - origin,
          trace.getCompletionMillis(superstep) - origin,
          y);
    }
    double recovered = stall.getCompletion().getLong("time_ms") - origin;
    double reloaded = recovered - stall.getCompletion().getDouble("redo_ms");
    double detected = stall.causes().events.getFirst().getLong("time_ms") - origin;
    drawBar(Phase.DETECTION, 0, detected, y);
    drawBar(Phase.RELOAD, detected, reloaded, y);
    drawBar(Phase.REDO, reloaded, recovered, y);
  }

  private void drawBar(Phase phase, double fromMillis, double toMillis, int y) {
    double width = getX(toMillis) - getX(fromMillis);
    if (width > 0) {
      appendLine(
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s' stroke='white'"
              + " stroke-width='0.6'/>",
          getX(fromMillis), y, width, BAR_HEIGHT, phase.color);
    }
  }

  private void drawText(double x, int y, String anchor, String text) {
    appendLine(
        "<text x='%.1f' y='%d' text-anchor='%s'>%s</text>",
        x, y, anchor, text.replace("&", "&amp;").replace("<", "&lt;"));
  }

  private double getX(double millis) {
    return MARGIN
        + (WIDTH - 2 * MARGIN)
            * Math.clamp((millis - startMillis) / (endMillis - startMillis), 0.0, 1.0);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
