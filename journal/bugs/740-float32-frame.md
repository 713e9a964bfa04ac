# A model that was fitted on 32-bit floats got other scores

**Found by.** A tester (a model).

**Showed.** One frame of 32-bit floats was stored, trained on with HistGradientBoosting and given as `sample`. It registered, and 567 of 4,000 borrowers got other scores:
0.09 for 0.75.

**Cause.** A 32-bit 0.3 is stored as 0.3. The library saw 0.30000001192, and so did the verification. A threshold lay between them. The test showed a second cause: on
such a frame scikit-learn scales and imputes in 32 bits, while the graph used doubles.

**Fix.** The graph rounds the sample's 32-bit columns first, and is verified with the stored values. The export runs one row through a copy of the model to see which
transformers work in 32 bits. The four scalers, the imputer and the Binarizer then round as the library does. Any other such arithmetic before a tree or a bin is refused.

**Not chosen.** Only verifying with the stored values. That refuses an everyday model, and passes it if the sample is small.

**Tests.** `test_every_model.py`: 31 kinds of model, on doubles, floats and both, each with a sample of two rows and scored on 1,500.

**Cost.** A bare LightGBM or HistGradientBoosting model of such a frame runs in ONNX Runtime, and no longer in Java. A version that is registered already keeps its file,
and must be registered again.
