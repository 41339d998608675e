<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-plan</artifactId>
  <description>The plan that the planner emits and the engine executes, and its stored form.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-operators</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
  </dependencies>
</project>
