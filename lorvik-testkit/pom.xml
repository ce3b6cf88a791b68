<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.lorvik</groupId>
    <artifactId>lorvik-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>lorvik-testkit</artifactId>
  <description>Runs a vertex program in a unit test</description>

  <properties>
    <documentation.phase>verify</documentation.phase>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.lorvik</groupId>
      <artifactId>lorvik-dataflow</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.lorvik</groupId>
      <artifactId>lorvik-import</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.lorvik</groupId>
      <artifactId>lorvik-algorithms</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.jgrapht</groupId>
      <artifactId>jgrapht-core</artifactId>
      <version>1.5.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
