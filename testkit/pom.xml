<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>meridian</groupId>
    <artifactId>meridian-parent</artifactId>
    <version>6.0.0</version>
  </parent>
  <artifactId>meridian-testkit</artifactId>

  <properties>
    <!-- One test JVM to four cores, and at least one: a test class may run a whole cluster. -->
    <test.forks>0.25C</test.forks>
    <!-- The tests' processes end before optimising code or touching a whole heap could pay off. -->
    <test.processFlags>-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch -Dmeridian.touchHeap=false -Xms64m</test.processFlags>
  </properties>

  <dependencies>
    <dependency>
      <groupId>meridian</groupId>
      <artifactId>meridian-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>com.google.auto.service</groupId>
      <artifactId>auto-service-annotations</artifactId>
      <version>1.1.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <!-- Registers each command that is marked with @AutoService. -->
          <annotationProcessorPaths combine.children="append">
            <path>
              <groupId>com.google.auto.service</groupId>
              <artifactId>auto-service</artifactId>
              <version>1.1.1</version>
            </path>
          </annotationProcessorPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <MERIDIAN_OPTS>${test.processFlags}</MERIDIAN_OPTS>
            <MERIDIAN_NODE_OPTS>${test.processFlags}</MERIDIAN_NODE_OPTS>
            <MERIDIAN_GATEWAY_OPTS>${test.processFlags}</MERIDIAN_GATEWAY_OPTS>
          </environmentVariables>
          <systemPropertyVariables>
            <!-- Maven would turn the placeholder alone into an empty value. -->
            <meridian.test.fork>0${surefire.forkNumber}</meridian.test.fork>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
