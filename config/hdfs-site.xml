<?xml version="1.0" encoding="UTF-8"?>
<!-- For HDFS servers; see docs/storage.md. Variables are system properties. -->
<configuration>
  <property name="fs.defaultFS" value="hdfs://${namenode}:8020"/>
  <property name="dfs.namenode.http-address" value="${namenode}:0"/>
  <property name="dfs.namenode.name.dir" value="file://${directory}/name"/>
  <property name="dfs.datanode.data.dir" value="file://${directory}/data"/>
  <property name="dfs.datanode.address" value="${address}:0"/>
  <property name="dfs.datanode.ipc.address" value="${address}:0"/>
  <property name="dfs.datanode.http.address" value="${address}:0"/>
  <property name="dfs.namenode.datanode.registration.ip-hostname-check" value="false"/>

  <!-- Avoid a silent DataNode after 3 s, and replicate its blocks after 40 s. -->
  <property name="dfs.heartbeat.interval" value="1"/>
  <property name="dfs.namenode.stale.datanode.interval" value="3000"/>
  <property name="dfs.namenode.heartbeat.recheck-interval" value="15000"/>
  <property name="dfs.namenode.avoid.read.stale.datanode" value="true"/>
  <property name="dfs.namenode.avoid.write.stale.datanode" value="true"/>
  <property name="dfs.namenode.redundancy.considerLoad" value="false"/>

  <!-- Hadoop's defaults copy fewer than one block per DataNode and second, too few for small blocks. -->
  <property name="dfs.namenode.redundancy.interval.seconds" value="1"/>
  <property name="dfs.namenode.replication.work.multiplier.per.iteration" value="8"/>
  <property name="dfs.namenode.replication.max-streams" value="8"/>
  <property name="dfs.namenode.replication.max-streams-hard-limit" value="16"/>

  <!-- A copy that involves a DataNode not yet known as dead is retried after this time, not 300 s. -->
  <property name="dfs.namenode.reconstruction.pending.timeout-sec" value="30"/>

  <!-- A committed file survives the loss of one machine. -->
  <property name="dfs.namenode.replication.min" value="2"/>
  <property name="dfs.namenode.safemode.replication.min" value="1"/>
  <property name="dfs.namenode.safemode.extension" value="0"/>

  <!-- The copies that replace a lost machine's replicas survive a power loss too. -->
  <property name="dfs.datanode.synconclose" value="true"/>

  <!-- The NameNode does not sync a new image, so a restart replays the edit log and saves none. -->
  <property name="dfs.namenode.checkpoint.period" value="3650d"/>
  <property name="dfs.namenode.checkpoint.txns" value="1000000000000"/>
  <!-- The same timeouts as the client, so that it learns which DataNode of a pipeline is silent. -->
  <property name="dfs.client.socket-timeout" value="3000"/>
  <property name="dfs.datanode.socket.write.timeout" value="10000"/>

  <!-- The size of the packets that a DataNode sends to a reader. -->
  <property name="io.file.buffer.size" value="262144"/>

  <!-- Hundreds of workers commit files at once. -->
  <property name="dfs.namenode.handler.count" value="64"/>
</configuration>
