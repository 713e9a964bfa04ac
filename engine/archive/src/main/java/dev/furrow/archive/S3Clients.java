package dev.furrow.archive;

import java.time.Duration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Makes clients of S3, or of a store that speaks its protocol, with the SDK's usual settings. They
 * take only {@link WholeAnswers}.
 */
public final class S3Clients {
  static final Duration TO_CONNECT = Duration.ofSeconds(2);
  static final Duration SILENCE = Duration.ofSeconds(20);

  /** Four attempts. The SDK's circuit breaker would leave one, for a while after any outage. */
  static final RetryStrategy RETRIES =
      AwsRetryStrategy.legacyRetryStrategy().toBuilder().circuitBreakerEnabled(false).build();

  static {
    // The JDK keeps five idle connections, and each further call at once would shake hands anew.
    System.getProperties().putIfAbsent("http.maxConnections", "256");
  }

  private S3Clients() {}

  public static S3Client of(S3ClientBuilder builder) {
    ClientOverrideConfiguration given = builder.overrideConfiguration();
    return builder
        .httpClientBuilder(
            UrlConnectionHttpClient.builder().connectionTimeout(TO_CONNECT).socketTimeout(SILENCE))
        .overrideConfiguration(
            given.toBuilder()
                .retryStrategy(given.retryStrategy().orElse(RETRIES))
                .addExecutionInterceptor(new WholeAnswers())
                .build())
        // Other makers' stores seldom have a host name for each bucket.
        .forcePathStyle(System.getenv("AWS_ENDPOINT_URL") != null)
        // Nor do all take the SDK's checksums.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .build();
  }
}
