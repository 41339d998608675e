<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-cli</artifactId>
  <description>The sealflow command.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-node</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-verifier</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
