<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-node</artifactId>
  <description>Assembles the roles into a process and launches local clusters.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-controller</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-worker</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-engine</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-migration</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-transport</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-object-store</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-gateway</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version></dependency>
    <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-core</artifactId><version>1.10.0</version></dependency>
    <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-exposition-textformats</artifactId><version>1.10.0</version></dependency>
  </dependencies>
</project>
