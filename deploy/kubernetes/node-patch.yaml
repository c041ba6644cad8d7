# What the StatefulSets of all roles share.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: any }
spec:
  serviceName: nodes
  # No controller is ready before a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: tidemark }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tidemark }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 7700
        runAsGroup: 7700
        fsGroup: 7700
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: tidemark
          args:
            - node
            - --roles=$(ROLES)
            - --name=$(POD_NAME)
            - --host=$(POD_NAME).$(NODE_DOMAIN)
            - --zone=$(MACHINE_NAME)
            - --controllers=log-0.$(NODE_DOMAIN):7600,log-1.$(NODE_DOMAIN):7600,log-2.$(NODE_DOMAIN):7600
            - --object-store=$(OBJECT_STORE)
            - --partitions=$(PARTITION_COUNT)
            - --data-directory=/var/lib/tidemark/node
            - --credentials=/credentials
            - --monitor-port=7800
          envFrom:
            - configMapRef: { name: tidemark-cluster }
            - secretRef: { name: tidemark-s3 }
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: MACHINE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: NODE_DOMAIN, value: nodes.$(POD_NAMESPACE).svc.$(CLUSTER_DOMAIN) }
          ports:
            - { name: rpc, containerPort: 7600 }
            - { name: monitor, containerPort: 7800 }
          startupProbe:
            httpGet: { path: /healthz, port: monitor }
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: { path: /healthz, port: monitor }
            timeoutSeconds: 10
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidemark }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - name: credentials
          secret: { secretName: tidemark-credentials, defaultMode: 288 } # 0440
        - name: temporary
          emptyDir: {}
