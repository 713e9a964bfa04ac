package dev.furrow.server.web;

import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the console's files. They hold no data, so they need no token. */
public final class ConsoleRoutes implements RouteGroup {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");

  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  /** With Trusted Types and no policy for them, the browser refuses to parse text as markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Timeline timeline;

  public ConsoleRoutes(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/", Access.PUBLIC, _ -> serve("index.html"));
    routes.get("/console/{file}", Access.PUBLIC, request -> serve(request.parameter("file")));
  }

  private Response serve(String name) throws IOException {
    SignOnDefinition oidc =
        timeline.catalog().signOn() instanceof SignOn signOn ? signOn.definition() : null;
    Map<String, String> headers =
        Map.of(
            "content-security-policy", POLICY + "; connect-src " + mayCall(oidc),
            "x-content-type-options", "nosniff",
            "referrer-policy", "no-referrer",
            "cache-control", "no-cache");
    if (name.equals("oidc.json")) {
      Map<String, String> client =
          oidc == null ? Map.of() : Map.of("issuer", oidc.issuer(), "audience", oidc.audience());
      return new Response(200, Response.JSON, Json.bytes(client), headers);
    }
    Matcher parts = FILE_NAME.matcher(name);
    String type = parts.matches() ? CONTENT_TYPES.get(parts.group(1)) : null;
    if (type == null) {
      throw FurrowException.notFound("the console has no such file");
    }
    return new Response(200, type, Resources.read("/console/" + name), headers);
  }

  private static String mayCall(@Nullable SignOnDefinition oidc) {
    return oidc == null ? "'self'" : "'self' " + URI.create(oidc.issuer()).resolve("/");
  }
}
