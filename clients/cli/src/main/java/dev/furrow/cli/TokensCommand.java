package dev.furrow.cli;

import static dev.furrow.client.Request.escape;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "tokens",
    description = "List, create and revoke access tokens.",
    footer = {
      "  furrow tokens create checkout --team cards --roles scorer,reader --expires 90d",
      "  furrow tokens revoke checkout"
    })
final class TokensCommand extends Subcommand implements Runnable {
  @Override
  public void run() {
    list();
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  void list() {
    output().result(client().get("/v1/tokens"));
  }

  @Command(name = "whoami", description = "Show the name, team and roles of the token in use.")
  void whoami() {
    output().result(client().get("/v1/whoami"));
  }

  @Command(name = "create", description = "Make a token. Its secret is shown only this once.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Who or what uses it.") String name,
      @Option(names = "--team", required = true, paramLabel = "TEAM", description = "Its team.")
          String team,
      @Option(
              names = {"--roles", "--role"},
              required = true,
              split = ",",
              paramLabel = "ROLE",
              description = "reader, scorer, writer, model_owner, approver or administrator.")
          List<String> roles,
      @Option(
              names = "--expires",
              paramLabel = "DURATION",
              description = "How long it works, such as 90d. Default: until it is revoked.")
          @Nullable Duration expires,
      @Option(
              names = "--holder",
              paramLabel = "WHO",
              description =
                  "Who has it: 'USERNAME oidc:SUB', or a plain name. Nobody approves their own version.")
          @Nullable String holder) {
    JsonNode answer =
        client()
            .post(
                "/v1/tokens",
                object(
                    "name", name, "team", team, "roles", roles, "expires", expires, "holder",
                    holder));
    output().result(answer, answer.path("token").asString());
  }

  @Command(
      name = "set-holder",
      description = "Say who has a token that was made without --holder. It is final.")
  void setHolder(
      @Parameters(paramLabel = "NAME", description = "The token.") String name,
      @Parameters(paramLabel = "WHO", description = "'USERNAME oidc:SUB', or a service's name.")
          String holder) {
    JsonNode answer =
        client().post("/v1/tokens/" + escape(name) + "/holder", object("holder", holder));
    output().result(answer, name + " is held by " + holder + ".");
  }

  @Command(name = "revoke", description = "Make a token useless from now on.")
  void revoke(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--reason", paramLabel = "TEXT", description = WHY) @Nullable String reason) {
    JsonNode answer =
        client().post("/v1/tokens/" + escape(name) + "/revoke", object("reason", reason));
    output().result(answer, "Revoked " + name + ".");
  }
}
