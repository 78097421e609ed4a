# docker build --target node -t jinhollow .
# docker build --target trainer -t jinhollow-trainer .
# docs/deployment.md shows how to run both.

FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /jinhollow ./cmd/jinhollow

FROM python:3.12-slim AS trainer
COPY pyproject.toml /opt/jinhollow/
COPY python /opt/jinhollow/python
# PyTorch routes some CUDA operators, such as Llama's rotary embedding, to Triton, which compiles C at run time.
RUN apt-get update && apt-get install --yes --no-install-recommends gcc libc6-dev && rm -rf /var/lib/apt/lists/*
RUN pip install --no-cache-dir /opt/jinhollow transformers accelerate
COPY --from=build /jinhollow /usr/local/bin/jinhollow
# An arbitrary --user has no home directory and no name.
ENV HOME=/tmp USER=trainer
WORKDIR /work
ENTRYPOINT ["python", "/opt/jinhollow/python/examples/train_pretrained.py"]

FROM scratch AS node
COPY --from=build /jinhollow /jinhollow
ENV JINHOLLOW_CONFIG=/lab/node/node.toml TMPDIR=/lab
WORKDIR /lab
EXPOSE 7000 7100
ENTRYPOINT ["/jinhollow"]
CMD ["node"]
