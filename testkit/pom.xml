<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tutti</groupId>
    <artifactId>tutti</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tutti-testkit</artifactId>
  <description>The simulated clock, event loop, network and disk; JUnit extensions</description>
  <dependencies>
    <dependency>
      <groupId>dev.tutti</groupId>
      <artifactId>tutti-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- Provided, so that the simulator's class path has no JUnit. -->
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
