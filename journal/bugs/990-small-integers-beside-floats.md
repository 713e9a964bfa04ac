# Small integers beside 32-bit floats changed a model's scores

**Found by.** A tester (a model).

**Showed.** A frame had `int8` columns beside a `float32` one, and a Pipeline scaled only the integers for XGBoost. It registered, and 280 of 1,500 scores differed: 0.27
for 0.58. Also, a calibrated `SVC` or hinge `SGDClassifier` was refused. The fixes of 740 and 801 brought these, and no release had them.

**Cause.** To hold nulls, the sample's small integers became 32-bit floats, for the trace and for the verification alike. scikit-learn scales them in doubles unless it
gets them together with such floats. The calibrations left skl2onnx's maps on for a classifier without probabilities.

**Fix.** The export traces the sample in its own types too. A column becomes a double if, as a float, it would take a transformer out of doubles. Maps are off for
margins.

**Tests.** `test_every_model.py`.

**Cost.** One more copy of the model and one more prediction for each small integer column of such a frame.
