package dev.furrow.server.http;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import java.util.List;

/** The definitions that a request carries as texts. */
public final class DefinitionFiles {
  private DefinitionFiles() {}

  public static Definitions parse(Request request, String field, List<SourceFile> files) {
    for (SourceFile file : files) {
      required(required(file, field).name(), field + ".name");
      required(file.text(), field + ".text");
    }
    return DefinitionParser.parse(files, request.memory()::coverDefined);
  }
}
