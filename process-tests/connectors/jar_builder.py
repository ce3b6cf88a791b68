"""Compiles Java sources against the checkout's launcher jars, and packages them."""

import subprocess
import zipfile

from harness import LORVIK, ROOT, find_jdk_program

LAUNCHER_DIRECTORY = ROOT / "lorvik-cli/target/launcher"


def compile_class(directory, class_name, source):
    """Returns the class files of source, as a dictionary from jar entry name to bytes."""
    subprocess.run([LORVIK, "--version"], check=True, capture_output=True)
    directory.mkdir(parents=True)
    source_path = directory / f"{class_name}.java"
    source_path.write_text(source)
    subprocess.run([find_jdk_program("javac"), "-cp", f"{LAUNCHER_DIRECTORY}/*", source_path], check=True)
    return {path.name: path.read_bytes() for path in directory.glob("*.class")}


def write_jar(path, entries):
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as jar:
        for name, content in entries.items():
            jar.writestr(name, content)
    return path
