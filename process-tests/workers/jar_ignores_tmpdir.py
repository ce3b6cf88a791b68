"""`lorvik run --jar` writes to /tmp although TMPDIR names another directory.

In a private mount namespace, /tmp is read-only and TMPDIR is writable. --control leaves /tmp writable. Needs root.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import SetupError, run_command, run_script
from harness.installation import find_jdk_program

SOURCE = """
import org.lorvik.api.*;
public final class Degree implements VertexProgram {
  private final LongProperty degree;
  public Degree(Schema schema, Parameters parameters) { degree = schema.addLongProperty("degree"); }
  public void computeVertex(Vertex vertex) { vertex.setValue(degree, vertex.getOutDegree()); vertex.voteToHalt(); }
}
"""
MOUNTS = 'mount --bind /tmp /tmp && mount --bind "$TMPDIR" "$TMPDIR" && mount -o remount,bind,%s /tmp && exec "$@"'


def check_promise(is_control):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "Degree.java").write_text(SOURCE)
        Path(directory, "edges.txt").write_text("1 2\n2 3\n")
        api_jar = next(Path.cwd().glob("lorvik-cli/target/launcher/lorvik-api-*.jar"))
        run_command(find_jdk_program("javac"), "-cp", api_jar, "-d", f"{directory}/classes", f"{directory}/Degree.java")
        run_command(find_jdk_program("jar"), "cf", f"{directory}/program.jar", "-C", f"{directory}/classes", ".")

        def run_job(output_name, *program):
            prefix = ["unshare", "--mount", "sh", "-c", MOUNTS % ("rw" if is_control else "ro"), "sh"]
            options = ["--input", f"{directory}/edges.txt", "--output", f"{directory}/{output_name}", "--workers", "1"]
            return subprocess.run(
                [*prefix, "timeout", "30", "bin/lorvik", "run", *program, *options],
                env={**os.environ, "TMPDIR": directory},
                capture_output=True,
                text=True,
            )

        if (result := run_job("ranks", "pagerank")).returncode != 0:
            raise SetupError("pagerank failed: " + result.stderr)
        result = run_job("degrees", "--jar", f"{directory}/program.jar", "--class", "Degree")
        return [f"exit code {result.returncode}: {result.stderr!r:.500}"] if result.returncode else []


run_script(check_promise)
