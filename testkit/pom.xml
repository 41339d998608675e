<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.sealflow</groupId>
    <artifactId>sealflow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>sealflow-testkit</artifactId>
  <description>Generators, oracle, benchmark, cluster simulation, history checker, and their commands.</description>
  <dependencies>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-cli</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-client</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-simulator</artifactId></dependency>
    <dependency><groupId>io.sealflow</groupId><artifactId>sealflow-examples</artifactId></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
