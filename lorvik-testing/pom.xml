<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.lorvik</groupId>
    <artifactId>lorvik-parent</artifactId>
    <version>0.2.0-SNAPSHOT</version>
  </parent>
  <artifactId>lorvik-testing</artifactId>
  <description>Simulator, fault harness and history checker</description>

  <dependencies>
    <dependency>
      <groupId>org.lorvik</groupId>
      <artifactId>lorvik-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- One JVM assigns the port ranges of all clusters. -->
          <forkCount>1</forkCount>
          <!-- The long classes of the packages cluster and faults start before those of the simulator. -->
          <runOrder>alphabetical</runOrder>
          <environmentVariables>
            <!-- A short-lived coordinator spends about 40% of its CPU time on C2 and profiling. -->
            <LORVIK_COORDINATOR_JAVA_OPTIONS>-XX:TieredStopAtLevel=1</LORVIK_COORDINATOR_JAVA_OPTIONS>
            <LORVIK_WORKER_JAVA_OPTIONS>-Dlorvik.checksBounds=true</LORVIK_WORKER_JAVA_OPTIONS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
