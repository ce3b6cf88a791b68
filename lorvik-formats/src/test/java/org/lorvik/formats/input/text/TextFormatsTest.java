package org.lorvik.formats.input.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** In the tables, a slash stands for a line break and a tilde for a tab. */
class TextFormatsTest {
  private static final long WHOLE_FILE = 1 << 30;
  private static final List<String> LINE_ENDINGS = List.of("\n", "\r\n", "\r");

  private static RecordedGraph readText(String text, String options, long splitBytes)
      throws IOException {
    return RecordedGraph.readBytes(text.getBytes(UTF_8), options, splitBytes);
  }

  private static String expandText(String text, String lineEnding) {
    return text.replace("/", lineEnding)
        .replace('~', '\t')
        .replace("MM", "%%MatrixMarket matrix coordinate");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      emptyValue = "",
      textBlock =
          """
          '# a, b/1 2/ 3~~4  0.5 # c//% d/5 6 1e-3' ! '' ! 1>2 3>4:0.5 5>6:0.001
          -9223372036854775808 9223372036854775807/+1 007 ! id_type=integer ! -9223372036854775808>9223372036854775807 1>7
          1.0,2.0,inf/3, 4,/,,/"5" ,"6","2" ! '' ! 1>2:Infinity 3>4 5>6:2.0
          sep=;/Weight;To;From/2,5;1;2/;;/;3;4 ! decimal_separator=, ! 2>1:2.5 4>3
          user friend/1 2 ! header=true ! 1>2
          user friend/1 2 ! header=false id_type=string ! user>friend 1>2
          u,v/1,2 ! '' ! 1>2
          alice bob/1 2/3 4 ! '' ! 1>2 3>4
          from to/a b ! '' ! a>b
          end,start/a,b ! '' ! b>a
          user_id,friend_id/1,2 ! '' ! 1>2
          numeric_id_1,numeric_id_2/1,2 ! '' ! 1>2
          x,y,weight/a,b,3 ! '' ! a>b:3.0
          start end/end x ! header=false ! start>end end>x
          ,source,target/0,1,2/1,3,4 ! weight_column=none ! 1>2 3>4
          a,b,c,d/1,2,3,4 ! source_column=d target_column=2 weight_column=a ! 4>2
          1 2 3 99/4 5 6 99 ! weight_column=3 ! 1>2:3.0 4>5:6.0
          Title/(2020)/src|dst/1|2 ! skip_lines=2 ! 1>2
          source,target/"a,b","c ""d""\"/é,x y ! '' ! a,b>c "d" é>x y
          a.com?x,y b.com/b.com c.com/c.com d.com ! '' ! a.com?x,y>b.com b.com>c.com c.com>d.com
          from to/a b ! header=false ! from>to a>b
          from to/a b ! header=true ! a>b
          from,to/a@x.org,b@x.org ! '' ! a@x.org>b@x.org
          from to/1 2 ! id_type=string ! 1>2
          from,to,weight/a,b,2 ! '' ! a>b:2.0
          from_id,to_id/a,b ! '' ! a>b
          source,destination/a,b ! '' ! a>b
          source target/a b ! '' ! a>b
          a b/b c ! '' ! a>b b>c
          1;2;0,5 ! '' ! 1>2:0.5
          '#x,#y/#y,z' ! comments=false ! #x>#y #y>z
          007 7 ! id_type=string ! 007>7
          1 2~3/2~~3 # a,b ! id_type=string ! 1>2:3.0 2>3
          src,dst,note/1,2,"a/3,4,b"/5,6,c ! multiline=true ! 1>2 5>6
          1 2 3/4/5 1 ! format=adjacency ! 1>2 1>3 5>1
          x y z/w ! format=adjacency ! x>y x>z
          MM real symmetric/% c/3 3 2/2 1 5/2 2 6 ! '' ! 2>1:5.0 1>2:5.0 2>2:6.0 2>2:6.0
          MM pattern symmetric/3 3 1/2 1 ! undirected=true ! 2>1
          MM integer skew-symmetric/3 3 1/2 1 5 ! '' ! 2>1:5.0 1>2:-5.0
          % sym positive/% 1 2 2/1 2 3 1199145600 ! '' ! 1>2:3.0 2>1:3.0
          % bip unweighted/1 1 ! bipartite=negate ! 1>-1
          c x/p sp 3 2/c y/a 1 2 7/a  2 3 8 ! '' ! 1>2:7.0 2>3:8.0
          p edge 3 1/e 1 2 ! '' ! 1>2 2>1
          '# FromNodeId~ToNodeId/1~2' ! '' ! 1>2
          '#src,dst/1,2' ! '' ! 1>2
          '# to,from/src,dst/1,2' ! header=true ! 1>2
          '#,source,target/1,5,6' ! source_column=2 target_column=3 ! 5>6
          '#,source,target/1,5,6' ! comments=false ! 5>6
          src dst "edge weight"/1 2 7 ! '' ! 1>2:7.0
          src dst weight/1 2 ! '' ! 1>2
          [::1] [::2] ! header=false ! [::1]>[::2]
          a: b ! id_type=string header=false ! a:>b
          gene.a,gene.b/x,y ! header=true ! x>y
          gene.a,gene.b,weight/x,y,7 ! '' ! x>y:7.0
          a.org,b.org/c.org,d.org ! header=false ! a.org>b.org c.org>d.org
          """)
  void readsSameEdgesForEveryLineEndingAndSplitSize(String text, String options, String expected)
      throws IOException {
    for (String lineEnding : LINE_ENDINGS) {
      for (long splitBytes : new long[] {1, 2, 7, WHOLE_FILE}) {
        for (String prefix : List.of("", "\uFEFF")) {
          RecordedGraph graph =
              readText(prefix + expandText(text, lineEnding), options, splitBytes);
          assertThat(String.join(" ", graph.edges)).isEqualTo(expected);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      emptyValue = "",
      textBlock =
          """
          1 2//3 12x ! '' ! line 3: id '12x' is not an integer
          12x 1/2 3 ! '' ! line 1: id '12x' is not an integer
          1 2/18446744073709551616 1 ! '' ! line 2: id '18446744073709551616' is outside
          1 2/1 -9223372036854775809 ! '' ! line 2: id '-9223372036854775809' is outside
          1 2/- 1 ! '' ! line 2: id '-' is not
          1 2/1.000 1 ! '' ! line 2: id '1.000' is not
          1 2/3 ! '' ! line 2: expected at least 2 fields
          1 2 3 4 ! '' ! line 1: expected at most 3 fields
          1 2 5d ! '' ! line 1: weight '5d' is not a number
          1 2 1.2.3 ! '' ! line 1: weight '1.2.3' is not a number
          1;2;1.425 ! '' ! may mark decimals or thousands
          1 2 #NAME? ! '' ! weight '#NAME?' is not a number
          1,2/#NAME?,3 ! '' ! line 2: id '#NAME?'
          1;2;1,500 ! '' ! decimal_separator
          1;2;1.000 ! decimal_separator=, ! a weight contains '.'
          1,2,3/4,,6 ! '' ! line 2: an id is empty
          1~2~3/4~~6 ! '' ! line 2: the tabs may enclose an empty id
          page,linked_by/2,1 ! header=true ! set the options source_column and target_column
          page_id,inlink_id/2,1 ! header=true ! set the options source_column and target_column
          id,cited_by/2,1 ! header=true ! set the options source_column and target_column
          source,cited_by/2,1 ! header=true ! set the options source_column and target_column
          src,dst/1,2,3 ! '' ! line 2: expected at most 2 fields
          src,dst/a,b/src,dst ! '' ! line 3: the line repeats the header
          src,dst/a,"b"c ! '' ! line 2: a closing quote is followed by text
          src,dst/a,"b/c,d ! '' ! line 2: a quoted field has no closing quote
          src,dst/a,b/#c,d ! '' ! line 3: text that starts with '#'
          u,v/1,2 ! id_type=string ! set the option header
          start end 3/a b 1 ! '' ! set the option header
          source,target/a,b/b,target ! '' ! line 3: an id also occurs in the first row
          node1~node2/node3~node4 ! '' ! set the option header
          source target/a b/b source ! '' ! line 3: an id also occurs in the first row
          node/edge/face ! vertices ! set the option vertex_header
          x,y/a,b ! '' ! set the option header
          id,a,b/1,2,3 ! '' ! source_column and target_column
          a,b/1,2 ! source_column=c ! there is no column 'c'
          1,2 ! weight_column=5 ! no column 5
          '#,source,target/1,5,6' ! '' ! the comment '#,source,target' may be a header
          '#~source~target/1~5~6' ! '' ! may be a header
          '# a/# target source/2 1' ! '' ! the comment '# target source' may be a header
          '#weight,src,dst/3,1,2' ! '' ! may be a header
          '# FromNodeId~ToNodeId/1~2/3~4' ! header=true ! remove the option header
          '# id/1/2' ! vertices vertex_header=true ! remove the option vertex_header
          source id target id weight/1 2 7 ! source_column=source target_column=target ! has more fields than the rows
          src dst edge weight/1 2 7 ! '' ! has more fields than the rows
          1: 2 3/2: 3/3: ! format=adjacency ! the colon or bracket in '1:'
          gene.a,gene.b/x,y ! '' ! may be a header, a title or data
          source,target/------,------/x,y ! '' ! may be an underline
          | source | target |/|:---|---|/| x | y | ! '' ! may be an underline
          (1, 2)/(2, 3) ! '' ! the colon or bracket in '(1'
          1,2,"1,250.25" ! '' ! remove any thousands separators
          1/2 3 ! vertices ! line 2: expected at most 1 fields
          MM real general/2 2 1/1 3 1 ! '' ! line 3: id 3 is outside the declared range
          MM real general/2 2 2/1 2 1 ! '' ! declares 2 edges, but has 1
          MM real general/2 2 1/1 2 ! '' ! line 3: expected at least 3 fields
          MM complex general/2 2 0 ! '' ! line 1: expected '%%MatrixMarket
          MM real general/2 3 0 ! '' ! bipartite=negate
          p sp 2 1/n 1 2 ! '' ! line 2: expected a line that starts with 'a'
          """)
  void namesFileLineAndCause(String text, String options, String expectedMessage) {
    for (String lineEnding : LINE_ENDINGS) {
      assertThatThrownBy(() -> readText(expandText(text, lineEnding), options, WHOLE_FILE))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageStartingWith(RecordedGraph.LOCATION)
          .hasMessageContaining(expectedMessage);
    }
  }

  @Property(tries = 60, seed = "1")
  void splitsCoverEveryLineOnceAndKnowTheirLineNumbers(@ForAll Random random) throws IOException {
    RecordedGraph expected = new RecordedGraph();
    String delimiter = List.of(" ", "\t", ",", ";", "  ").get(random.nextInt(5));
    StringBuilder text = new StringBuilder();
    int lineCount = 1 + random.nextInt(1 << random.nextInt(15));
    for (int line = 0; line < lineCount; line++) {
      long source = random.nextLong() >>> random.nextInt(64);
      long target = random.nextLong() >> random.nextInt(64);
      double weight =
          random.nextBoolean() ? 1 : Math.scalb(random.nextDouble(), random.nextInt(-99, 99));
      expected.addEdge(source, target, weight);
      text.append(source).append(delimiter).append(target);
      text.append(weight == 1 ? "" : delimiter + weight)
          .append(LINE_ENDINGS.get(random.nextInt(3)));
    }
    int splitBytes = 1 + text.length() / random.nextInt(1, 9);
    String lastIds = text + "1" + delimiter + "2";
    String position = "line " + (lineCount + 1) + ":";

    RecordedGraph graph = readText(text.toString(), "", splitBytes);

    assertThat(graph.edges).isEqualTo(expected.edges);
    assertThat(graph.invalidWeightMessage).isEmpty();
    assertThat(readText(lastIds + delimiter + "-1", "", splitBytes).invalidWeightMessage)
        .contains(position);
    assertThatThrownBy(() -> readText(lastIds + "x", "", splitBytes))
        .hasMessageContaining(position);
  }

  @Property(tries = 3000, seed = "2")
  void arbitraryTextGivesSameEdgesForAnySplitSizeOrAnInputError(@ForAll Random random)
      throws IOException {
    StringBuilder text = new StringBuilder();
    String alphabet = "1122333   \t\n\n\r,,\"#a-.";
    random
        .ints(random.nextInt(24), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    String options =
        List.of("", "header=false", "format=adjacency", "vertices").get(random.nextInt(4));
    RecordedGraph split;
    try {
      split = readText(text.toString(), options, 3);
    } catch (InvalidInputException exception) {
      assertThat(exception).hasMessageStartingWith(RecordedGraph.LOCATION);
      return;
    }
    assertThat(readText(text.toString(), options, WHOLE_FILE).edges).isEqualTo(split.edges);
  }

  @Test
  void enforcesLineLengthLimitExactly() throws IOException {
    String longestLine = "3" + " ".repeat((1 << 20) - 2) + "4";
    assertThat(readText("1 2\n" + longestLine, "", 500_000).edges).containsExactly("1>2", "3>4");
    assertThatThrownBy(() -> readText("1 2\n " + longestLine, "", 500_000))
        .hasMessageContaining("line 2: the line is longer than the limit of 1048576 bytes");
    assertThat(readText("1" + " 1234567".repeat(200_000), "format=adjacency", 500_000).edges)
        .hasSize(200_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void sampleTruncatesLongAdjacencyListsAndKeepsOffsets(String terminator) throws IOException {
    String hub = "1" + " \"a b\"".repeat(400_000);
    List<String> lines = List.of(hub, hub, "2 3", hub);
    Storage storage = new InMemoryStorage();
    storage.writeFile("mem:/a", String.join(terminator, lines).getBytes(StandardCharsets.UTF_8));
    var file = new InputFile(storage, "mem:/a", new InputOptions(Map.of("format", "adjacency")));

    try (LineBuffer sample = LineBuffer.openSample(file)) {
      long expectedOffset = 0;
      for (String line : lines) {
        assertThat(sample.getOffset()).isEqualTo(expectedOffset);
        String prefix = sample.readLine();
        assertThat(prefix.length()).isBetween(3, 1 << 20);
        assertThat((line + " ").startsWith(prefix + " ") && !prefix.endsWith("a")).isTrue();
        expectedOffset += line.length() + terminator.length();
      }
      assertThat(sample.readLine()).isNull();
    }
  }

  @Test
  void readsLinesAroundAdjacencyListsThatReserveHeap() throws IOException {
    String hub = "1" + " ".repeat(5 << 20) + "2\n";
    assertThat(readText(hub + hub + "3 4\n" + hub, "format=adjacency skip_lines=1", 3 << 20).edges)
        .containsExactly("1>2", "3>4", "1>2");
  }

  @Test
  void readsQuotedLineBreaksAcrossBlocksButNotAcrossSplits() throws IOException {
    String text = "src,dst,note\n" + "1,2,\"a\n3,4,b\n\"\n".repeat(20_000);
    assertThat(readText(text, "", WHOLE_FILE).edges).hasSize(20_000).containsOnly("1>2");
    assertThatThrownBy(() -> readText(text, "", 18)).hasMessageContaining("multiline=true");
  }

  @Test
  void decodesOtherEncodings() throws IOException {
    String text = "src\tdst\né\tb\n";
    assertThat(RecordedGraph.readBytes(("\uFEFF" + text).getBytes(UTF_16LE), "", 4).edges)
        .containsExactly("é>b");
    assertThat(RecordedGraph.readBytes(text.getBytes(ISO_8859_1), "encoding=latin1", 4).edges)
        .containsExactly("é>b");
    assertThatThrownBy(() -> RecordedGraph.readBytes(text.getBytes(ISO_8859_1), "", 4))
        .hasMessageContaining("line 2: an id is not valid UTF-8");
  }

  @Test
  void keepsIsolatedVertices() throws IOException {
    assertThat(readText("id\n5\n-6", "vertices", 2).ids).containsOnly("5", "-6");
    assertThat(readText("name,id\nx y,a b", "vertices", 2).ids).containsOnly("a b");
    assertThat(readText("1\n2 3", "format=adjacency", 2).ids).containsOnly("1", "2", "3");
    assertThat(readText("p sp 3 1\na 1 2 1", "", 2).ids).containsOnly("1", "2", "3");
  }

  @Test
  void reportsUnnamedNumericColumnOnlyAsWeightProblem() throws IOException {
    RecordedGraph graph = readText("src,dst,km\n1,2,3", "", WHOLE_FILE);
    assertThat(graph.edges).containsExactly("1>2");
    assertThat(graph.invalidWeightMessage).contains("'km'", "weight_column");
  }
}
