<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-model</artifactId>
  <description>Pipeline file, schemas and expressions.</description>
  <properties>
    <antlr.version>4.13.2</antlr.version>
  </properties>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-columnar</artifactId></dependency>
    <dependency><groupId>org.snakeyaml</groupId><artifactId>snakeyaml-engine</artifactId><version>3.2</version></dependency>
    <dependency><groupId>org.antlr</groupId><artifactId>antlr4-runtime</artifactId><version>${antlr.version}</version></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-text</artifactId><version>1.12.0</version></dependency>
    <dependency><groupId>com.google.re2j</groupId><artifactId>re2j</artifactId><version>1.8</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>org.antlr</groupId>
        <artifactId>antlr4-maven-plugin</artifactId>
        <version>${antlr.version}</version>
        <configuration><listener>false</listener><treatWarningsAsErrors>true</treatWarningsAsErrors></configuration>
        <executions><execution><goals><goal>antlr4</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
