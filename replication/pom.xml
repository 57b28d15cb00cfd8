<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tarnwell</groupId>
    <artifactId>tarnwell</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>tarnwell-replication</artifactId>
  <description>Co-signing and recovery, without I/O</description>

  <dependencies>
    <dependency>
      <groupId>org.tarnwell</groupId>
      <artifactId>tarnwell-ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.tarnwell</groupId>
      <artifactId>tarnwell-settlement</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.tarnwell</groupId>
      <artifactId>tarnwell-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
