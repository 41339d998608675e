<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-engine</artifactId>
  <description>Stage engines, row buffers and feed evaluation.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-plan</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-planner</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
