package org.lorvik.storage.hdfs;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Decorates a NameNode that still offers the DataNodes of unreachable hosts. Their replicas are
 * read last, and new blocks avoid them if two other DataNodes exist.
 */
final class DataNodeFilter implements InvocationHandler, Closeable {
  private static final int MIN_REPLICA_COUNT = 2;

  // The parameters of ClientProtocol.addBlock.
  private static final int PATH_INDEX = 0;
  private static final int CLIENT_NAME_INDEX = 1;
  private static final int EXCLUDED_NODES_INDEX = 3;
  private static final int FILE_ID_INDEX = 4;

  private final ClientProtocol nameNode;
  private final Supplier<Predicate<DatanodeInfo>> matcherSupplier;

  private DataNodeFilter(
      ClientProtocol nameNode, Supplier<Predicate<DatanodeInfo>> matcherSupplier) {
    this.nameNode = nameNode;
    this.matcherSupplier = matcherSupplier;
  }

  /** {@code matcherSupplier} returns a predicate that is true for the DataNodes to avoid. */
  static ClientProtocol decorateNameNode(
      ClientProtocol nameNode, Supplier<Predicate<DatanodeInfo>> matcherSupplier) {
    return (ClientProtocol)
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class},
            new DataNodeFilter(nameNode, matcherSupplier));
  }

  /** Returns a predicate for the DataNodes on {@code hosts}. May block on name resolution. */
  static Predicate<DatanodeInfo> matchHosts(Set<String> hosts) {
    Set<String> addresses = new HashSet<>();
    for (String host : hosts) {
      try {
        for (InetAddress address : InetAddress.getAllByName(host)) {
          addresses.add(address.getHostAddress());
        }
      } catch (UnknownHostException _) {
        // A destroyed machine's name may no longer resolve, but can still equal the DataNode's.
      }
    }
    return node -> addresses.contains(node.getIpAddr()) || hosts.contains(node.getHostName());
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("addBlock")) {
      return addBlock(method, arguments);
    }
    Object result = callNameNode(method, arguments);
    // The locations of an erasure-coded block are not replicas of each other.
    if (result instanceof LocatedBlocks blocks && blocks.getErasureCodingPolicy() == null) {
      Predicate<DatanodeInfo> isUnreachable = matcherSupplier.get();
      for (LocatedBlock block : blocks.getLocatedBlocks()) {
        Arrays.sort(block.getLocations(), Comparator.comparing(isUnreachable::test));
        block.updateCachedStorageInfo();
      }
    }
    return result;
  }

  @Override
  public void close() {
    // Hadoop closes a proxy's handler. The undecorated client owns the connection.
  }

  /** An exclusion needs the DataNode's id, which only an allocated block reveals. */
  private Object addBlock(Method method, Object[] arguments) throws Throwable {
    Predicate<DatanodeInfo> isUnreachable = matcherSupplier.get();
    List<DatanodeInfo> excludedNodes = new ArrayList<>();
    if (arguments[EXCLUDED_NODES_INDEX] instanceof DatanodeInfo[] nodes) {
      excludedNodes.addAll(List.of(nodes));
    }
    Object[] retryArguments = arguments.clone();
    var block = (LocatedBlock) callNameNode(method, arguments);
    while (excludedNodes.addAll(
        Arrays.stream(block.getLocations())
            .filter(node -> isUnreachable.test(node) && !excludedNodes.contains(node))
            .toList())) {
      abandonBlock(block, arguments);
      retryArguments[EXCLUDED_NODES_INDEX] = excludedNodes.toArray(DatanodeInfo[]::new);
      try {
        block = (LocatedBlock) callNameNode(method, retryArguments);
      } catch (RemoteException _) {
        // Too few other DataNodes exist for the NameNode's minimum replication.
        return callNameNode(method, arguments);
      }
      if (block.getLocations().length < MIN_REPLICA_COUNT) {
        abandonBlock(block, arguments);
        return callNameNode(method, arguments);
      }
    }
    return block;
  }

  private void abandonBlock(LocatedBlock block, Object[] arguments) throws IOException {
    nameNode.abandonBlock(
        block.getBlock(),
        (Long) arguments[FILE_ID_INDEX],
        (String) arguments[PATH_INDEX],
        (String) arguments[CLIENT_NAME_INDEX]);
  }

  private Object callNameNode(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getTargetException();
    }
  }
}
