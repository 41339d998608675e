<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-examples</artifactId>
  <description>The example pipelines and their custom components.</description>
  <properties>
    <checkstyle.includeResources>false</checkstyle.includeResources>
  </properties>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-api</artifactId></dependency>
  </dependencies>
  <build>
    <resources>
      <resource>
        <directory>${project.basedir}</directory>
        <targetPath>io/sealflow/examples</targetPath>
        <includes><include>*/pipeline.yaml</include><include>*/*.csv</include></includes>
      </resource>
    </resources>
  </build>
</project>
