<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>meridian</groupId>
    <artifactId>meridian-parent</artifactId>
    <version>6.0.0</version>
  </parent>
  <artifactId>meridian-replica</artifactId>

  <dependencies>
    <dependency>
      <groupId>meridian</groupId>
      <artifactId>meridian-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
