<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Small blocks, so that the test files have several. -->
  <property name="dfs.blocksize" value="4m"/>
</configuration>
