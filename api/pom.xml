<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-api</artifactId>
  <description>Types and interfaces that custom components import.</description>
  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
