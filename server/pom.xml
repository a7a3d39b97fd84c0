<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tutti</groupId>
    <artifactId>tutti</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tutti-server</artifactId>
  <description>Configuration, Netty transports, security, admin HTTP and wiring</description>
  <dependencies>
    <dependency>
      <groupId>dev.tutti</groupId>
      <artifactId>tutti-cql</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
