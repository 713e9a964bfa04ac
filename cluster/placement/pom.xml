<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.furrow</groupId>
    <artifactId>furrow</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>furrow-placement</artifactId>
  <description>Decides where shard copies, primaries, Kafka partitions and the registry's seats go.</description>
  <dependencies>
    <dependency>
      <groupId>dev.furrow</groupId>
      <artifactId>furrow-registry</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.furrow</groupId>
      <artifactId>furrow-net</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.furrow</groupId>
      <artifactId>furrow-consensus</artifactId>
    </dependency>
  </dependencies>
</project>
