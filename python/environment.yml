# What the Python checks and tests need: micromamba create -f python/environment.yml -p DIR
channels: [conda-forge]
dependencies:
  - python=3.12
  - httpx
  - pandas
  - pyarrow
  - tqdm
  - scikit-learn
  - xgboost=*=*cpu*
  - lightgbm
  - mlflow-skinny
  - onnx
  - skl2onnx
  - onnxmltools
  - deltalake
  - polars
  - python-duckdb
  - kafka-python
  - python-xxhash
  - pytest
  - ruff
  - mypy
  - pandas-stubs
  - types-tqdm
  - hatchling
  - pip
