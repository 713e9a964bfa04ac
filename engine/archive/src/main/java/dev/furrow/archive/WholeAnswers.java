package dev.furrow.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.DateUtils;

/**
 * Lets an answer of the store pass only if it proves that it is whole, and has the call retried
 * otherwise. The JDK takes a connection that breaks within the headers for an answer with an empty
 * body, and the SDK takes that for an empty object, or for the empty last page of a listing.
 */
final class WholeAnswers implements ExecutionInterceptor {
  private static final int NO_CONTENT = 204;

  /** The link failed while an object was read, as opposed to whatever it was read into. */
  static final class CutShort extends IOException {
    private static final long serialVersionUID = 1;

    private CutShort(String how) {
      super("the store's answer was cut short: " + how);
    }

    RetryableException toRetry() {
      return RetryableException.create(getMessage(), this);
    }
  }

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse call, ExecutionAttributes attributes) {
    SdkHttpResponse answer = call.httpResponse();
    if (answer.statusCode() == NO_CONTENT || call.httpRequest().method() == SdkHttpMethod.HEAD) {
      return call.responseBody();
    }
    try {
      requireWholeDate(answer);
      Body body =
          new Body(call.responseBody().orElseGet(InputStream::nullInputStream), leastBytes(answer));
      if (answer.isSuccessful() && call.request() instanceof GetObjectRequest) {
        return Optional.of(body);
      }
      // The SDK would take a cut page or error for a malformed one, and not try again.
      try (body) {
        return Optional.of(new ByteArrayInputStream(body.readAllBytes()));
      }
    } catch (IOException e) {
      throw RetryableException.create(e.getMessage(), e);
    }
  }

  /** The SDK parses this header before any body is read, and would not try again. */
  private static void requireWholeDate(SdkHttpResponse answer) throws CutShort {
    try {
      answer.firstMatchingHeader("Last-Modified").ifPresent(DateUtils::parseRfc822Date);
    } catch (DateTimeParseException e) {
      throw new CutShort("its header Last-Modified is no date");
    }
  }

  /** Chunks have an end of their own, which the JDK insists on. */
  private static long leastBytes(SdkHttpResponse answer) throws CutShort {
    if (answer.firstMatchingHeader("Transfer-Encoding").orElse("").equalsIgnoreCase("chunked")) {
      return 0;
    }
    return answer
        .firstMatchingHeader("Content-Length")
        .filter(length -> length.matches("\\d{1,18}"))
        .map(Long::parseLong)
        .orElseThrow(
            () -> new CutShort("status " + answer.statusCode() + " came with no length or chunks"));
  }

  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes attributes) {
    switch (call.response()) {
      case ListObjectsV2Response page when !saysWhatFollows(page) ->
          throw new CutShort("a page of a listing does not say what follows it").toRetry();
      case UploadPartResponse part when !hasWholeTag(part) ->
          throw new CutShort("an uploaded part has no ETag").toRetry();
      default -> {}
    }
  }

  /** The SDK's paginator ends at any page without a token. */
  private static boolean saysWhatFollows(ListObjectsV2Response page) {
    return page.isTruncated() instanceof Boolean hasMore
        && (!hasMore || (page.nextContinuationToken() instanceof String next && !next.isEmpty()));
  }

  /** The tag is a header, which may come after the length of the empty body. */
  private static boolean hasWholeTag(UploadPartResponse part) {
    return part.eTag() instanceof String tag && tag.matches("\"[^\"]+\"|[^\"]+");
  }

  private static final class Body extends InputStream {
    private final InputStream link;
    private long owed;

    Body(InputStream link, long owed) {
      this.link = link;
      this.owed = owed;
    }

    @Override
    public int read() throws CutShort {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws CutShort {
      int read;
      try {
        read = link.read(into, offset, length);
      } catch (IOException e) {
        throw new CutShort(e.toString());
      }
      if (read < 0 && owed > 0) {
        throw new CutShort(owed + " bytes are missing");
      }
      owed -= Math.max(read, 0);
      return read;
    }

    @Override
    public void close() throws IOException {
      link.close();
    }
  }
}
