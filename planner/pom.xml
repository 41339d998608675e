<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-planner</artifactId>
  <description>Divides an analyzed pipeline into stages and feeds.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-analyzer</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-plan</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-examples</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
