<?xml version="1.0" encoding="UTF-8"?>
<!-- Overrides Hadoop's defaults. The files in HADOOP_CONF_DIR override these. -->
<configuration>
  <!-- A reader tries the next replica after this timeout. Hadoop adds 5 s per DataNode of a write pipeline. -->
  <property name="dfs.client.socket-timeout" value="3000"/>
  <property name="dfs.datanode.socket.write.timeout" value="10000"/>

  <!-- When every replica has failed, fetch the block locations again soon. -->
  <property name="dfs.client.retry.window.base" value="250"/>
  <property name="dfs.client.max.block.acquire.failures" value="5"/>

  <!-- Replace a failed DataNode of a pipeline. Without a replacement, continue only with two replicas. -->
  <property name="dfs.client.block.write.replace-datanode-on-failure.policy" value="ALWAYS"/>
  <property name="dfs.client.block.write.replace-datanode-on-failure.min-replication" value="2"/>
  <property name="dfs.client.block.write.retries" value="6"/>

  <!-- Closing a file polls the NameNode; Hadoop's initial delay is 400 ms. -->
  <property name="dfs.client.block.write.locateFollowingBlock.initial.delay.ms" value="10"/>
  <property name="dfs.client.block.write.locateFollowingBlock.max.delay.ms" value="2000"/>
  <property name="dfs.client.block.write.locateFollowingBlock.retries" value="20"/>

  <!-- Larger packets and checksum chunks cost less CPU per byte. A writer still queues at most 5 MiB. -->
  <property name="dfs.bytes-per-checksum" value="8192"/>
  <property name="dfs.client-write-packet-size" value="262144"/>
  <property name="dfs.client.write.max-packets-in-flight" value="20"/>

  <!-- An unreachable NameNode gives an error instead of blocking for minutes. -->
  <property name="ipc.client.connect.timeout" value="3000"/>
  <property name="ipc.client.connect.max.retries" value="3"/>
  <property name="ipc.client.connect.max.retries.on.timeouts" value="3"/>
  <property name="ipc.client.rpc-timeout.ms" value="30000"/>

  <!-- So does an HA nameservice without an active NameNode. Hadoop makes 15 attempts, up to 15 s apart. -->
  <property name="dfs.client.failover.max.attempts" value="4"/>
  <property name="dfs.client.failover.sleep.base.millis" value="200"/>
  <property name="dfs.client.failover.sleep.max.millis" value="1000"/>
</configuration>
