<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Small blocks, so that the test files have several. -->
  <property name="dfs.blocksize" value="4m"/>

  <!-- HdfsStorageTest sets the system properties. -->
  <property name="dfs.ha.namenodes.stopped" value="first,second"/>
  <property name="dfs.namenode.rpc-address.stopped.first" value="127.0.0.1:${test.first.port}"/>
  <property name="dfs.namenode.rpc-address.stopped.second" value="127.0.0.1:${test.second.port}"/>
  <property name="dfs.nameservices" value="stopped"/>
  <property name="dfs.client.failover.proxy.provider.stopped"
            value="org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider"/>

  <!-- For ConnectorStorageTest. -->
  <property name="fs.viewfs.mounttable.test.link./local" value="file:///"/>
  <property name="fs.uninstalled.impl" value="example.UninstalledFileSystem"/>
</configuration>
