# A light node and its trainer in one pod that may be pre-empted. docs/deployment.md explains it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: jinhollow
data:
  node.toml: |
    # The file of a model with many tensors exceeds the 1 MiB of a Secret.
    genesis_file = "/work/genesis.toml"
    key_file = "lab.key"
    data_directory = "data"
    api_token_file = "api.token"
    # The kubelet's probes come from outside the pod, and such an address needs TLS.
    api_address = "0.0.0.0:7100"
    api_certificate_file = "api.crt"
    api_key_file = "api.key"
---
apiVersion: batch/v1
kind: Job
metadata:
  name: jinhollow
spec:
  backoffLimit: 6
  # Never two nodes with one key: the next pod waits until the last one has ended.
  podReplacementPolicy: Failed
  podFailurePolicy:
    rules:
      # A pre-emption does not count towards backoffLimit.
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget, status: "True"}]
      # Another process runs with the key. Exit code 2 is retried, because a container's first process also has it after a crash.
      - action: FailJob
        onExitCodes: {containerName: lab, operator: In, values: [3]}
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      # The time to publish and upload the last update.
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000}
      initContainers:
        # The node refuses a key that its group can read, as in a mounted Secret.
        - name: copy-identity
          image: jinhollow-trainer
          command: [sh, -c, "install -m 600 /identity/* /lab/"]
          volumeMounts:
            - {name: identity, mountPath: /identity, readOnly: true}
            - {name: lab, mountPath: /lab}
      containers:
        - name: lab
          image: jinhollow-trainer
          command: [jinhollow, node, --config, /lab/node.toml, --]
          args:
            - python
            - /opt/jinhollow/python/examples/train_pretrained.py
            - --model=/work/llama
            - --text=/work/corpus.txt
            - --output-directory=/lab/checkpoints
            - --steps=100000
          env: [{name: TMPDIR, value: /lab}]
          resources:
            requests: {cpu: "8", memory: 64Gi}
            limits: {nvidia.com/gpu: "1"}
          # The API serves once the node has read its data directory, which takes minutes for a large model.
          startupProbe:
            httpGet: {path: /healthz, port: 7100, scheme: HTTPS}
            failureThreshold: 180
          livenessProbe:
            httpGet: {path: /healthz, port: 7100, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7100, scheme: HTTPS}
            timeoutSeconds: 10
          volumeMounts:
            - {name: lab, mountPath: /lab}
            - {name: work, mountPath: /work, readOnly: true}
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - name: identity
          projected:
            sources: [{configMap: {name: jinhollow}}, {secret: {name: jinhollow}}]
        - {name: lab, emptyDir: {}}
        - {name: work, persistentVolumeClaim: {claimName: jinhollow-work}}
        - {name: shared-memory, emptyDir: {medium: Memory}}
