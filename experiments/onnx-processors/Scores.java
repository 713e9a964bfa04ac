import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtSession;

/** Prints each model's scores of the same 2,000 rows, one row at a time, as a node runs them. */
void main(String[] files) throws Exception {
  OrtEnvironment runtime = OrtEnvironment.getEnvironment();
  runtime.setTelemetry(false);
  var options = new OrtSession.SessionOptions();
  options.setIntraOpNumThreads(1);
  for (String file : files) {
    OrtSession session = runtime.createSession(file, options);
    Random random = new Random(1);
    for (int n = 0; n < 2_000; n++) {
      float[][] row = new float[1][200];
      for (int i = 0; i < row[0].length; i++) {
        row[0][i] = 4 * random.nextFloat() - 2;
      }
      try (var input = OnnxTensor.createTensor(runtime, row);
          var outputs = session.run(Map.of("X", input))) {
        float[] scores = ((float[][]) outputs.get(outputs.size() - 1).getValue())[0];
        IO.println(file + " " + scores[scores.length - 1]);
      }
    }
  }
}
