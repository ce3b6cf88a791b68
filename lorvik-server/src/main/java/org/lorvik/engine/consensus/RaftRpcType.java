package org.lorvik.engine.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Hands Ratis the {@link RaftRpc} in its parameters. Ratis instantiates this class by name. */
public final class RaftRpcType implements RpcType {
  static final String PARAMETER_KEY = "lorvik.rpc";

  @Override
  public String name() {
    return RaftRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER_KEY, RaftRpc.class);
  }
}
