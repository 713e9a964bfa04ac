<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.furrow</groupId>
    <artifactId>furrow-dist</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>furrow-dist-cli</artifactId>
  <packaging>pom</packaging>
  <properties>
    <program>cli</program>
    <mdep.skip>false</mdep.skip>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.furrow</groupId>
      <artifactId>furrow-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
</project>
