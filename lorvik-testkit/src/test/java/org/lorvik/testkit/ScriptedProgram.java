package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Function;
import java.util.function.Supplier;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Runs a program that a test writes as a lambda. */
public final class ScriptedProgram implements VertexProgram {
  private static final ScopedValue<Function<Schema, VertexProgram>> FACTORY =
      ScopedValue.newInstance();

  private final VertexProgram program;

  public ScriptedProgram(Schema schema, Parameters parameters) {
    program = FACTORY.get().apply(schema);
  }

  static LocalJob createJob() {
    return LocalJob.forProgram(ScriptedProgram.class);
  }

  static LocalResult runWith(Supplier<LocalResult> run, Function<Schema, VertexProgram> factory) {
    return ScopedValue.where(FACTORY, factory).call(run::get);
  }

  static void assertFails(
      LocalJob job, String expectedText, Function<Schema, VertexProgram> factory) {
    assertThatThrownBy(() -> runWith(job::runJob, factory))
        .isInstanceOf(LocalJobException.class)
        .hasMessageContaining(expectedText);
  }

  @Override
  public void computeVertex(Vertex vertex) {
    program.computeVertex(vertex);
  }

  @Override
  public void computeMaster(Master master) {
    program.computeMaster(master);
  }
}
