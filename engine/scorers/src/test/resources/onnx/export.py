"""Exports the small models in this folder, with each library's own predictions as NAME.csv."""

from pathlib import Path

import lightgbm
import numpy as np
import onnxmltools
import skl2onnx
import xgboost
from onnxmltools.convert.common.data_types import FloatTensorType
from sklearn.ensemble import RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from furrow._export import _lightgbm

random = np.random.default_rng(1)
whole = random.normal(size=(400, 3)).astype(np.float32)
labels = (whole @ [1, -2, 0.5] + random.normal(size=400) > 0).astype(int)
holed = np.where(random.random(whole.shape) < 0.25, np.float32("nan"), whole)
row = [("features", FloatTensorType([None, 3]))]


def save(name, graph, rows, scores):
    here = Path(__file__).parent
    (here / f"{name}.onnx").write_bytes(graph.SerializeToString())
    np.savetxt(here / f"{name}.csv", np.c_[rows, scores][:12], "%.17g", ",")


model = xgboost.XGBClassifier(n_estimators=4, max_depth=3).fit(holed, labels)
save(
    "xgboost", onnxmltools.convert_xgboost(model, initial_types=row), holed, model.predict_proba(holed)[:, 1]
)

model = lightgbm.LGBMClassifier(n_estimators=4, num_leaves=6, verbose=-1).fit(holed, labels)
save(
    "lightgbm",
    onnxmltools.convert_lightgbm(model, initial_types=row),
    holed,
    model.predict_proba(holed)[:, 1],
)

model = LogisticRegression().fit(whole, labels)
save("logistic", skl2onnx.to_onnx(model, whole[:1]), whole, model.predict_proba(whole)[:, 1])

doubles = whole.astype(np.float64)
model = LinearRegression().fit(doubles, labels)
save("linear", skl2onnx.to_onnx(model, doubles[:1]), doubles, model.predict(doubles))

model = RandomForestClassifier(n_estimators=3, max_depth=3, random_state=1).fit(whole, labels)
save("forest", skl2onnx.to_onnx(model, whole[:1]), whole, model.predict_proba(whole)[:, 1])

network = MLPClassifier((4,), max_iter=2000, random_state=1)
model = make_pipeline(SimpleImputer(), StandardScaler(), network).fit(holed, labels)
save("network", skl2onnx.to_onnx(model, whole[:1]), holed, model.predict_proba(holed)[:, 1])

graded = np.c_[random.integers(1, 6, 400), whole[:, 1:]].astype(np.float32)
model = lightgbm.LGBMClassifier(n_estimators=4, num_leaves=6, min_data_per_group=5, verbose=-1)
defaults = np.isin(graded[:, 0], [2, 5]) & (graded[:, 1] > -1)
model.fit(graded, defaults.astype(int), categorical_feature=[0])
save(
    "categorical",
    onnxmltools.convert_lightgbm(model, initial_types=row),
    graded,
    model.predict_proba(graded)[:, 1],
)

model = lightgbm.LGBMClassifier(n_estimators=4, num_leaves=6, verbose=-1).fit(holed, labels)
exported = _lightgbm(model, ["a", "b", "c"]).graph
(Path(__file__).parent / "lightgbm-in-doubles.onnx").write_bytes(exported.SerializeToString())
