<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-store</artifactId>
  <description>An ordered key-value store in immutable sorted files.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-protocol</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
