<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-analyzer</artifactId>
  <description>Coordination analysis and its reports.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-model</artifactId></dependency>
    <dependency>
      <groupId>org.jgrapht</groupId><artifactId>jgrapht-core</artifactId><version>1.5.2</version>
      <exclusions><exclusion><groupId>org.apfloat</groupId><artifactId>apfloat</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId><artifactId>dagre</artifactId><version>0.8.4</version>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>
</project>
