import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import javax.tools.ToolProvider;

/**
 * The part of a fold that generated code could speed up, its gates and its filtered counts, run
 * both ways over 60 plans. Takes "interpreted" or "generated", and the words of rows in a batch.
 */
public class GeneratedPlans {
  static final int PLANS = 60;
  static final int INPUTS = 20;
  static final int GATES = 16;
  static final int WIRES = 2 * (INPUTS + GATES);
  static final int STEPS = 140;

  /** Gates and steps are both pairs of wires. An odd wire is the negation of the one before. */
  record Interpreted(int[] gates, int[] steps, long[] wires) implements BiConsumer<long[], long[]> {
    @Override
    public void accept(long[] inputs, long[] cells) {
      int words = inputs.length / INPUTS;
      for (int word = 0; word < words; word++) {
        int at = word * WIRES;
        for (int wire = 0; wire < INPUTS + GATES; wire++) {
          int gate = 2 * (wire - INPUTS);
          long rows =
              gate < 0
                  ? inputs[word * INPUTS + wire]
                  : wires[at + gates[gate]] & wires[at + gates[gate + 1]];
          wires[at + 2 * wire] = rows;
          wires[at + 2 * wire + 1] = ~rows;
        }
      }
      for (int step = 0; step < STEPS; step++) {
        int count = 0;
        for (int rest = (1 << words) - 1; rest != 0; rest &= rest - 1) {
          int at = Integer.numberOfTrailingZeros(rest) * WIRES;
          count += Long.bitCount(wires[at + steps[2 * step]] & wires[at + steps[2 * step + 1]]);
        }
        cells[step] += count;
      }
    }

    String source(String name) {
      StringBuilder body = new StringBuilder();
      for (int wire = 0; wire < INPUTS + GATES; wire++) {
        int gate = 2 * (wire - INPUTS);
        String value = gate < 0 ? "in[at + " + wire + "]" : both(gates, gate);
        body.append("long w%d = %s;".formatted(wire, value));
      }
      for (int step = 0; step < STEPS; step++) {
        body.append("cells[%d] += Long.bitCount(%s);".formatted(step, both(steps, 2 * step)));
      }
      return """
          public class %s implements java.util.function.BiConsumer<long[], long[]> {
            public void accept(long[] in, long[] cells) {
              for (int at = 0; at < in.length; at += %d) { %s }
            }
          }"""
          .formatted(name, INPUTS, body);
    }

    static String both(int[] pairs, int at) {
      return wire(pairs[at]) + " & " + wire(pairs[at + 1]);
    }

    static String wire(int wire) {
      return (wire % 2 == 1 ? "~w" : "w") + wire / 2;
    }
  }

  public static void main(String[] args) throws Exception {
    Random random = new Random(1);
    long[] wires = new long[16 * WIRES];
    List<Interpreted> drafts = new ArrayList<>();
    for (int plan = 0; plan < PLANS; plan++) {
      int[] gates = random.ints(2 * GATES, 0, 2 * INPUTS).toArray();
      drafts.add(new Interpreted(gates, random.ints(2 * STEPS, 0, WIRES).toArray(), wires));
    }
    List<? extends BiConsumer<long[], long[]>> plans =
        args[0].equals("generated") ? generate(drafts) : drafts;
    long[] inputs = random.longs((long) INPUTS * Integer.parseInt(args[1])).toArray();
    long[] cells = new long[STEPS];
    long[] otherWork = new long[4 << 20];
    long compiling = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    // A round is the requests that a node gets in ten seconds.
    for (int round = 0, next = 0; round < 12; round++) {
      long nanos = 0;
      for (int request = 0; request < 133_000; request++) {
        for (int line = 0; line < 1024; line++) {
          otherWork[next = (next + 8) % otherWork.length]++;
        }
        BiConsumer<long[], long[]> plan = plans.get(random.nextInt(PLANS));
        long start = System.nanoTime();
        plan.accept(inputs, cells);
        nanos += System.nanoTime() - start;
      }
      System.out.print(nanos / 133_000 + " ");
    }
    compiling = ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - compiling;
    System.out.printf("ns; compiling %d ms; check %d%n", compiling, cells[7] + cells[STEPS - 1]);
  }

  @SuppressWarnings("unchecked")
  static List<BiConsumer<long[], long[]>> generate(List<Interpreted> drafts) throws Exception {
    Path folder = Files.createTempDirectory("plans");
    String[] files = new String[drafts.size()];
    for (int i = 0; i < files.length; i++) {
      files[i] =
          Files.writeString(folder.resolve("P" + i + ".java"), drafts.get(i).source("P" + i))
              .toString();
    }
    ToolProvider.getSystemJavaCompiler().run(null, null, null, files);
    ClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()});
    List<BiConsumer<long[], long[]>> plans = new ArrayList<>();
    for (int i = 0; i < files.length; i++) {
      plans.add(
          (BiConsumer<long[], long[]>) loader.loadClass("P" + i).getConstructor().newInstance());
    }
    return plans;
  }
}
