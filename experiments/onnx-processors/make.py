"""Exports one model of each kind, 200 features wide, into the current folder."""

import numpy as np
from skl2onnx import to_onnx
from sklearn.ensemble import GradientBoostingClassifier, RandomForestRegressor
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.svm import SVR

rows = np.random.default_rng(1).normal(size=(1_000, 200)).astype(np.float32)
bad = (rows[:, :20].sum(axis=1) > 0).astype(int)
for name, model in {
    "forest": RandomForestRegressor(10, max_depth=5, random_state=1),
    "boosted": GradientBoostingClassifier(n_estimators=20, random_state=1),
    "linear": LinearRegression(),
    "logistic": LogisticRegression(C=0.01),
    "network": MLPClassifier((32, 16), max_iter=20, random_state=1),
    "softmax": MLPClassifier((32, 16), activation="tanh", max_iter=20, random_state=1),
    "kernel": SVR(),
}.items():
    labels = rows[:, :20].argmax(axis=1) if name == "softmax" else bad
    options = {"zipmap": False} if hasattr(model, "predict_proba") else None
    with open(f"{name}.onnx", "wb") as file:
        file.write(to_onnx(model.fit(rows, labels), rows[:1], options=options).SerializeToString())
