package org.lorvik.engine.channel.gather;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.channel.gather.GatherKernel.Form;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.graph.SlicedRowsEncoder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.Reducer;

class GatherKernelTest {
  private final List<NativeBuffer> buffers = new ArrayList<>();

  @Property(tries = 120, seed = "1")
  void addsEachRowInTheDocumentedOrder(
      @ForAll long seed,
      @ForAll boolean isWeighted,
      @ForAll boolean isAlwaysDense,
      @ForAll boolean usesBitDeposit,
      @ForAll boolean unpacksSteps) {
    Random random = new Random(seed);
    int valueCount = 2 << random.nextInt(20);
    int[][] rows = new int[random.nextInt(1 << random.nextInt(11))][];
    Arrays.setAll(
        rows,
        _ ->
            random.ints(random.nextInt(1 << random.nextInt(10)), 1, valueCount).sorted().toArray());
    int[] offsets = new int[rows.length + 1];
    Arrays.setAll(offsets, row -> row == 0 ? 0 : offsets[row - 1] + rows[row - 1].length);
    int[] indexes = Arrays.stream(rows).flatMapToInt(Arrays::stream).toArray();
    double[] weights = random.doubles(indexes.length).toArray();
    double[] values = random.doubles(valueCount).toArray();
    values[0] = -0.0;
    double[] expected = new double[rows.length];
    for (int row = 0; row < rows.length; row++) {
      double[] lanes = new double[rows[row].length > SlicedRows.MAX_SHORT_ROW_LENGTH ? 8 : 1];
      for (int entry = 0; entry < rows[row].length; entry++) {
        lanes[entry % lanes.length] +=
            values[rows[row][entry]] * (isWeighted ? weights[offsets[row] + entry] : 1);
      }
      expected[row] = Arrays.stream(lanes).reduce(0, Double::sum);
    }

    try {
      SlicedRowsEncoder.encodeRows(
          new BufferManager(),
          new SlicedRowsEncoder.Rows(
              rows.length,
              copyBytes(MemorySegment.ofArray(offsets)),
              copyBytes(MemorySegment.ofArray(indexes)),
              isWeighted ? copyBytes(MemorySegment.ofArray(weights)) : 0),
          size -> copyBytes(MemorySegment.ofArray(new byte[(int) size])));
      SlicedRows sliced = new SlicedRows(buffers.getLast().getAddress(), isWeighted);
      long results = copyBytes(MemorySegment.ofArray(new double[rows.length]));
      Form form = Form.selectForm(sliced, unpacksSteps);
      long steps = sliced.getStepsAddress();
      if (unpacksSteps) {
        steps =
            copyBytes(
                MemorySegment.ofArray(
                    new byte
                        [sliced.getStepCount()
                            * (int) UnpackedSteps.getStepBytes(sliced.isWide())]));
        UnpackedSteps.unpackSteps(sliced, steps);
      }
      GatherKernel.getKernel(
              GatherKernelTest.class,
              new GatherKernel.Variant(
                  Reducer.DOUBLE_SUM, form, isWeighted, isAlwaysDense, usesBitDeposit))
          .reduceRows(
              sliced,
              steps,
              (value, weight) -> value * weight,
              copyBytes(MemorySegment.ofArray(values)),
              results);

      assertThat(
              NativeMemory.getSegment(results, (long) rows.length * Double.BYTES)
                  .toArray(ValueLayout.JAVA_DOUBLE))
          .isEqualTo(expected);
    } finally {
      buffers.forEach(NativeBuffer::close);
      buffers.clear();
    }
  }

  @Example
  void avoidsBitDepositWhereItIsSlow() {
    assertThat(BitDeposit.isFast(describeProcessor("GenuineIntel", 6, "avx2 bmi2"))).isTrue();
    assertThat(BitDeposit.isFast(describeProcessor("AuthenticAMD", 25, "avx2 bmi2"))).isTrue();
    assertThat(BitDeposit.isFast(describeProcessor("AuthenticAMD", 23, "avx2 bmi2"))).isFalse();
    assertThat(BitDeposit.isFast(describeProcessor("GenuineIntel", 6, "avx"))).isFalse();
    assertThat(BitDeposit.isFast(List.of("processor\t: 0", "Features\t: fp asimd"))).isFalse();
  }

  private static List<String> describeProcessor(String vendor, int family, String flags) {
    return List.of("vendor_id\t: " + vendor, "cpu family\t: " + family, "flags\t\t: " + flags);
  }

  private long copyBytes(MemorySegment source) {
    buffers.add(NativeBuffer.allocate(source.byteSize()));
    buffers.getLast().getSegment().copyFrom(source);
    return buffers.getLast().getAddress();
  }
}
