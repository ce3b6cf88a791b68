"""Outputs are not recognized as such, and other part files are."""

import subprocess

from harness import run_input_cases
from harness.installation import find_jdk_program

PROGRAM = """
import org.lorvik.api.*;
public final class Labelled implements VertexProgram {
  private final DoubleProperty rank;
  public Labelled(Schema schema, Parameters parameters) {
    rank = schema.addDoubleProperty("rank");
    schema.addOutputColumn(schema.%s("label"));
  }
  public void computeVertex(Vertex vertex) {
    vertex.setValue(rank, 0.5);
    vertex.voteToHalt();
  }
}
"""
EDGES = 'source,target\n"# of pages",b\n"% of sales",c\nb,c\n'


def check_vertex_id_column(cluster, has_trigger):
    source = cluster.write_text(
        "Labelled.java", PROGRAM % ("addVertexIdProperty" if has_trigger else "addLongProperty")
    )
    jar = source.parent / "program.jar"
    subprocess.run([find_jdk_program("javac"), "-cp", "lorvik-cli/target/launcher/*", source], check=True)
    subprocess.run([find_jdk_program("jar"), "cf", jar, "-C", source.parent, "Labelled.class"], check=True)
    edges = cluster.write_text("edges.csv", EDGES)
    output = cluster.create_path("output")
    cluster.run_command(
        "run", "--jar", jar, "--class", "Labelled", "--input", edges, "--output", output
    ).check_returncode()
    result = cluster.run_job("pagerank", edges, "--vertex-values", output, "--vertex-values-option", "value_columns=2")
    return result.compare_summary(vertices_with_values=4)


def check_link_to_output_file(cluster, has_trigger):
    edges = cluster.write_text("edges.csv", EDGES)
    part = cluster.run_job("pagerank", edges).output_directory / "part-00000"
    link = cluster.create_path("latest.tsv")
    link.symlink_to(part)
    result = cluster.run_job("pagerank", edges, "--vertex-values", link if has_trigger else part)
    return None if has_trigger and result.is_refused("comments") else result.compare_summary(vertices_with_values=4)


def check_foreign_part_file(cluster, has_trigger):
    edges = cluster.write_text("edges.txt", "a.example b.example\n")
    name = "part-00000.csv" if has_trigger else "vertices.csv"
    vertices = cluster.write_text(name, "id,note\na.example ,x\nb.example ,y\n# retired.example ,z\n")
    result = cluster.run_job("wcc", edges, "--vertex-file", vertices)
    return None if has_trigger and result.is_refused("trim|comments") else result.compare_summary(vertex_count=2)


run_input_cases([check_vertex_id_column, check_link_to_output_file, check_foreign_part_file])
