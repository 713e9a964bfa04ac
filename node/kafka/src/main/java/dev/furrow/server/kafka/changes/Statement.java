package dev.furrow.server.kafka.changes;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One statement of MySQL's or MariaDB's, in lower case. Its {@link #outline} has the bare words and
 * the punctuation, with {@code `} for each quoted name and {@code '} for each text.
 */
final class Statement {
  private static final String VOUCH = "furrow.vouch";

  private static final Pattern ALTER_TABLE =
      Pattern.compile("alter (?:online )?table (?:if exists )?\\S+ (?:\\. \\S+ )?");

  /** These leave every row as it is. */
  private static final Pattern HARMLESS_STATEMENT =
      Pattern.compile(
          "(?:create (?:or replace )?(?:unique |fulltext |spatial )?index|drop index|(?:analyze|optimize) (?:\\w+ )?tables?) ");

  private static final Pattern HARMLESS_CLAUSE =
      Pattern.compile(
          """
          (?:add (?:constraint (?:\\S+ )?)?(?:index|key|unique|fulltext|spatial|foreign|check)\
          |add partition|drop (?:index|key|primary|foreign|constraint|check)|(?:rename|alter) (?:index|key)\
          |alter (?:column )?\\S+ (?:set|drop) default) .*\
          |(?:(?:comment|algorithm|lock|auto_increment|row_format) (?:= )?\\S+ |engine (?:= )?innodb |force )*+""");

  /** These change at most the columns that they name. */
  private static final Pattern CLAUSE_ON_COLUMNS =
      Pattern.compile("(?:add|drop|modify|change|rename column) (?!partition |system |period ).*");

  private record Token(String outline, String text) {}

  private final List<Token> tokens = new ArrayList<>();
  private final String outline;
  private boolean hasVouchingComment;

  Statement(String given) {
    String text = given.toLowerCase(Locale.ROOT);
    for (int at = 0; at < text.length(); ) {
      at = read(text, at);
    }
    outline = outlineOf(tokens);
  }

  /** Returns where the next token may start. */
  private int read(String text, int at) {
    char first = text.charAt(at);
    if (text.startsWith("/*!", at) || text.startsWith("/*m!", at)) {
      return endOf(text, text.indexOf('!', at) + 1, Character::isDigit); // The server runs these.
    }
    if (text.startsWith("/*", at)) {
      int end = after(text, "*/", at + 2);
      hasVouchingComment |= text.substring(at, end).contains(VOUCH);
      return end;
    }
    if (first == '#' || text.startsWith("-- ", at)) {
      return after(text, "\n", at);
    }
    if (Character.isWhitespace(first) || first == ';' || text.startsWith("*/", at)) {
      return at + (first == '*' ? 2 : 1);
    }
    if (first == '`' || first == '"' || first == '\'') {
      return readQuoted(text, at);
    }
    int end = Math.max(at + 1, endOf(text, at, Statement::isOfWord));
    tokens.add(new Token(text.substring(at, end), text.substring(at, end)));
    return end;
  }

  private int readQuoted(String text, int start) {
    char quote = text.charAt(start);
    StringBuilder inner = new StringBuilder();
    for (int at = start + 1; at < text.length(); at++) {
      char next = text.charAt(at);
      boolean isDoubled = next == quote && text.startsWith(String.valueOf(quote), at + 1);
      if (next == quote && !isDoubled) {
        tokens.add(new Token(quote == '\'' ? "'" : "`", inner.toString()));
        return at + 1;
      }
      if ((isDoubled || (next == '\\' && quote != '`')) && at + 1 < text.length()) {
        at++;
      }
      inner.append(text.charAt(at));
    }
    tokens.clear(); // It is not understood, and so no rule takes it for harmless.
    return text.length();
  }

  private static boolean isOfWord(char letter) {
    return Character.isLetterOrDigit(letter) || letter == '_' || letter == '$' || letter > 0x7f;
  }

  private static int endOf(String text, int start, Predicate<Character> isWithin) {
    int end = start;
    while (end < text.length() && isWithin.test(text.charAt(end))) {
      end++;
    }
    return end;
  }

  private static int after(String text, String ending, int start) {
    int at = text.indexOf(ending, start);
    return at < 0 ? text.length() : at + ending.length();
  }

  private static String outlineOf(List<Token> some) {
    return some.stream().map(token -> token.outline + " ").collect(Collectors.joining());
  }

  boolean startsWith(String word) {
    return outline.startsWith(word + " ");
  }

  boolean has(Pattern words) {
    return words.matcher(outline).find();
  }

  boolean names(String name) {
    return tokens.stream().anyMatch(token -> token.text.equals(name));
  }

  /** Whether its author says that no statement so far has changed a row unlogged. */
  boolean vouches() {
    return hasVouchingComment && ALTER_TABLE.matcher(outline).lookingAt();
  }

  /** Whether it gives the table the comment which says that no foreign key's action fires. */
  boolean excusesCascades() {
    return tokens.stream()
        .anyMatch(token -> token.outline.equals("'") && token.text.contains(VOUCH));
  }

  /** The columns whose values it may change. The empty name stands for the whole table. */
  List<String> changes() {
    if (HARMLESS_STATEMENT.matcher(outline).lookingAt()) {
      return List.of();
    }
    var head = ALTER_TABLE.matcher(outline);
    if (!head.lookingAt()) {
      return List.of("");
    }
    List<String> columns = new ArrayList<>();
    for (List<Token> clause : clausesFrom(head.group().split(" ", -1).length - 1)) {
      String words = outlineOf(clause);
      if (movesPartitions(clause)) {
        return List.of("");
      } else if (CLAUSE_ON_COLUMNS.matcher(words).matches()
          && !HARMLESS_CLAUSE.matcher(words).matches()) {
        for (int i = 1; i < clause.size(); i++) {
          if (!clause.get(i - 1).outline.equals("after") && mayBeName(clause.get(i))) {
            columns.add(clause.get(i).text);
          }
        }
      } else if (!HARMLESS_CLAUSE.matcher(words).matches()) {
        return List.of("");
      }
    }
    return columns;
  }

  private static boolean mayBeName(Token token) {
    return !token.text.isEmpty()
        && (token.outline.equals("`") || isOfWord(token.outline.charAt(0)));
  }

  /** Such words may follow any clause without a comma. */
  private static boolean movesPartitions(List<Token> clause) {
    String words = outlineOf(clause);
    return !words.startsWith("add partition ") && words.contains(" partition ");
  }

  private List<List<Token>> clausesFrom(int start) {
    List<List<Token>> clauses = new ArrayList<>(List.of(new ArrayList<>()));
    int depth = 0;
    for (Token token : tokens.subList(start, tokens.size())) {
      depth += token.outline.equals("(") ? 1 : token.outline.equals(")") ? -1 : 0;
      if (depth <= 0 && token.outline.equals(",")) {
        clauses.add(new ArrayList<>());
      } else {
        clauses.getLast().add(token);
      }
    }
    return clauses;
  }
}
