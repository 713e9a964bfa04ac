package dev.furrow.local;

import java.util.List;
import java.util.stream.Stream;

/**
 * The code that only starts a node or writes its page of metrics. It runs often enough to be
 * optimized, and then too seldom ever to repay that. See journal/jvm.md.
 */
final class RareCode {
  private static final List<String> CLASSES =
      List.of(
          "java.lang.ClassLoader",
          "jdk.internal.loader.*",
          "java.util.jar.*",
          "java.util.zip.ZipFile*",
          "jdk.internal.classfile.*",
          "java.lang.classfile.*",
          "java.lang.invoke.InnerClassLambdaMetafactory*",
          "java.lang.invoke.InvokerBytecodeGenerator*",
          "java.lang.invoke.LambdaFormEditor*",
          "java.lang.invoke.MemberName*",
          "java.lang.invoke.MethodHandleNatives*",
          "tools.jackson.databind.introspect.*",
          "org.antlr.*",
          "javax.management.*",
          "com.sun.jmx.*",
          "io.prometheus.metrics.expositionformats.*",
          "io.prometheus.metrics.model.*",
          "io.micrometer.prometheusmetrics.MicrometerCollector*",
          "io.micrometer.prometheusmetrics.PrometheusMeterRegistry*");

  private RareCode() {}

  /**
   * With no room for a graph, the second compiler gives up at once and leaves a method to the
   * first. The JVM's {@code exclude} would stop both, and its directives need a file.
   */
  static Stream<String> leftToTheFirstCompiler() {
    return CLASSES.stream().map(name -> "-XX:CompileCommand=MaxNodeLimit," + name + "::*,1");
  }
}
