<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-system-tests</artifactId>
  <description>Tests on real processes and architecture rules.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-testkit</artifactId></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>4.4.0</version><scope>test</scope></dependency>
  </dependencies>
</project>
