<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>meridian</groupId>
    <artifactId>meridian-parent</artifactId>
    <version>6.0.0</version>
  </parent>
  <artifactId>meridian-node</artifactId>

  <dependencies>
    <dependency>
      <groupId>meridian</groupId>
      <artifactId>meridian-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>meridian</groupId>
      <artifactId>meridian-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.children="append">
            <arg>--add-modules=jdk.incubator.vector</arg>
            <arg>-Xlint:-incubating</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>--enable-native-access=ALL-UNNAMED --add-modules=jdk.incubator.vector</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
