<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-controller</artifactId>
  <description>Replicated metadata, producer sets, seal steps and replica placement.</description>
  <properties>
    <ratis.version>3.3.1</ratis.version>
  </properties>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-log-client</artifactId></dependency>
    <dependency><groupId>org.apache.ratis</groupId><artifactId>ratis-server</artifactId><version>${ratis.version}</version></dependency>
    <dependency><groupId>org.apache.ratis</groupId><artifactId>ratis-metrics-default</artifactId><version>3.3.0</version></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-client</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-storage</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
