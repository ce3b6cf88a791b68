package org.lorvik.engine.consensus;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.lorvik.engine.proto.Command;

/**
 * The content of a log entry: a varint term, then length-delimited commands.
 *
 * @param term the leadership that proposed the commands. The batch is void if Ratis appended it in
 *     another term.
 */
record CommandBatch(long term, List<Command> commands) {
  ByteString encodeBatch() {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeInt64NoTag(term);
      for (Command command : commands) {
        output.writeMessageNoTag(command);
      }
      output.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteString();
  }

  static CommandBatch decodeBatch(ByteString bytes) {
    CodedInputStream input = CodedInputStream.newInstance(bytes.toByteArray());
    try {
      long term = input.readInt64();
      List<Command> commands = new ArrayList<>();
      while (!input.isAtEnd()) {
        commands.add(Command.parseFrom(input.readByteArray()));
      }
      return new CommandBatch(term, commands);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
