package org.lorvik.engine.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;

/** Resolves host names on an executor. Netty's default resolver would block the I/O thread. */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
  private final Executor executor;

  HostResolvers(Executor executor) {
    this.executor = executor;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new DefaultNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
          resolveHost(host, promise);
        } else {
          executor.execute(() -> resolveHost(host, promise));
        }
      }
    }.asAddressResolver();
  }

  @SuppressWarnings("AddressSelection") // A process advertises one address.
  private static void resolveHost(String host, Promise<InetAddress> promise) {
    try {
      promise.trySuccess(InetAddress.getByName(host));
    } catch (UnknownHostException exception) {
      promise.tryFailure(exception);
    }
  }
}
