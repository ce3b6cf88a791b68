package org.lorvik.engine.consensus;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member tells the others about its part in the consensus.
 *
 * @param hasJoined whether its directory shows that the cluster has run before
 * @param lacksMarkedEntry whether its log ends before the high-water mark that it read at its start
 * @param bounds the last entry and term that it knows, from its log or the high-water marks
 * @param currentIds if it leads and can commit, the members that have caught up; otherwise none
 */
record MemberState(
    boolean hasJoined, boolean lacksMarkedEntry, VoteGuard.Bounds bounds, Set<String> currentIds) {
  byte[] encodeState() throws IOException {
    var bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeBoolNoTag(hasJoined);
    output.writeBoolNoTag(lacksMarkedEntry);
    output.writeInt64NoTag(bounds.entry().getTerm());
    output.writeInt64NoTag(bounds.entry().getIndex());
    output.writeInt64NoTag(bounds.term());
    for (String id : currentIds) {
      output.writeStringNoTag(id);
    }
    output.flush();
    return bytes.toByteArray();
  }

  static MemberState decodeState(ByteBuffer bytes) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    boolean hasJoined = input.readBool();
    boolean lacksMarkedEntry = input.readBool();
    TermIndex entry = TermIndex.valueOf(input.readInt64(), input.readInt64());
    var bounds = new VoteGuard.Bounds(entry, input.readInt64());
    Set<String> currentIds = new HashSet<>();
    while (!input.isAtEnd()) {
      currentIds.add(input.readString());
    }
    return new MemberState(hasJoined, lacksMarkedEntry, bounds, currentIds);
  }
}
