# Three nodes in the namespace "furrow". docs/guides/install.md says how to make the secret that they need.
apiVersion: v1
kind: Service
metadata:
  name: furrow
  namespace: furrow
spec:
  # Clients route to shards themselves, and nodes must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: furrow}
  ports:
    - {name: https, port: 7400}
    - {name: peers, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: furrow
  namespace: furrow
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: furrow}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: furrow
  namespace: furrow
spec:
  serviceName: furrow
  replicas: 3
  # No node gets ready until a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: furrow}
  template:
    metadata:
      labels: {app: furrow}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: furrow}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: furrow}
      initContainers:
        # A node notes in its identity folder that the cluster is founded, so the folder must last.
        - name: identity
          image: furrow:0.7.0
          command:
            - sh
            - -c
            - |
              : "${ZONE:?the pod has no label topology.kubernetes.io/zone; see docs/guides/install.md}"
              umask 077 && cp -L /secret/* /var/lib/furrow/identity
          env:
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - &zone
              name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: identity, mountPath: /secret, readOnly: true}
            - {name: kept-identity, mountPath: /var/lib/furrow/identity}
      containers:
        - name: node
          image: furrow:0.7.0
          args:
            - node
            - --identity=/var/lib/furrow/identity
            - --data=/var/lib/furrow/data
            - --name=$(POD_NAME)
            - --advertise=$(POD_NAME).furrow.furrow.svc:7400
            - --listen=0.0.0.0
            - --zone=$(ZONE)
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - *zone
          ports:
            - {name: https, containerPort: 7400}
            - {name: peers, containerPort: 7401}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            failureThreshold: 6
          securityContext: *confined
          volumeMounts:
            - {name: data, mountPath: /var/lib/furrow}
            - {name: kept-identity, mountPath: /var/lib/furrow/identity}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: identity
          secret: {secretName: furrow-identity}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
    # It shows a data volume to be old or lost, so keep it out of snapshots.
    - metadata:
        name: kept-identity
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
