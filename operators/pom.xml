<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-operators</artifactId>
  <description>Vectorized expressions, built-in operators and the host of custom components.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-analyzer</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-protocol</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-store</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-examples</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
