<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tutti</groupId>
    <artifactId>tutti</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tutti-integration-tests</artifactId>
  <description>Tests with real processes and real drivers</description>
  <dependencies>
    <dependency>
      <groupId>dev.tutti</groupId>
      <artifactId>tutti-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tutti</groupId>
      <artifactId>tutti-examples</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tutti</groupId>
      <artifactId>tutti-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>org.apache.maven.plugins</groupId>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <tutti.launcher>${project.basedir}/../bin/tutti</tutti.launcher>
          </systemPropertyVariables>
          <environmentVariables>
            <!-- Up to twelve short-lived nodes share two cores, so the optimizing compiler costs more than it gains. -->
            <TUTTI_JAVA_OPTIONS>-XX:TieredStopAtLevel=1 -Xmx768m</TUTTI_JAVA_OPTIONS>
            <!-- The same holds for the JVM of the tests and their load generator. -->
            <JDK_JAVA_OPTIONS>-XX:TieredStopAtLevel=1</JDK_JAVA_OPTIONS>
            <!-- The driver formats timestamps in the local zone. -->
            <TZ>UTC</TZ>
            <!-- The AWS SDK must find everything here, and never ask an instance metadata service. -->
            <AWS_ACCESS_KEY_ID>test-access-key</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>test-secret-key</AWS_SECRET_ACCESS_KEY>
            <AWS_REGION>us-east-1</AWS_REGION>
            <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
          </environmentVariables>
        </configuration>
        <executions>
          <execution>
            <!-- These tests mostly wait for failure detection and restarts, so bin/test runs several at a time. -->
            <id>default-test</id>
            <configuration>
              <excludedGroups>exclusive</excludedGroups>
              <forkCount>${tutti.forkCount}</forkCount>
            </configuration>
          </execution>
          <execution>
            <!-- These run under load and allow no request to time out, so each has the machine to itself. -->
            <id>exclusive-test</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>exclusive</groups>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
