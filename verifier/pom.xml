<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-verifier</artifactId>
  <description>Tests the declarations of custom components.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-operators</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-examples</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
