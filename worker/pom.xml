<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-worker</artifactId>
  <description>Shard replicas, output logs, checkpoints and the sequencer.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-storage</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-store</artifactId></dependency>
    <dependency><groupId>org.agrona</groupId><artifactId>agrona</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
