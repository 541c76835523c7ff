<!-- Only names the Jena release whose jars .ci/run fetches for WithJena.java. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tessera</groupId>
  <artifactId>jena-client</artifactId>
  <version>0</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.jena</groupId>
      <artifactId>jena-rdfconnection</artifactId>
      <version>5.6.0</version>
    </dependency>
  </dependencies>
</project>
